"""The command that writes a first job."""

from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import PlatformOption, app


@app.command("init")
def print_first_job(
    source: Annotated[
        str, typer.Argument(metavar="INPUT", help="A file, directory, glob, table or s3:// URL.")
    ],
    label: Annotated[str, typer.Option(metavar="NAME", help="The label's column.")] = "label",
    platform: PlatformOption = None,
) -> None:
    """Print a job file that trains on INPUT. Review its columns before you train."""
    print(scatterfit.init(source, label, platform=platform), end="")
