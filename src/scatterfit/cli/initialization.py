"""The command that writes a first job."""

from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import PlatformOption, app, parse_lookups, parse_streams


@app.command("init")
def print_first_job(
    source: Annotated[
        str, typer.Argument(metavar="INPUT", help="A file, directory, glob, table or s3:// URL.")
    ],
    label: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The label's column. Without `--events`, `label`."),
    ] = None,
    streams: Annotated[
        list[str] | None,
        typer.Option(
            "--events", metavar="LABEL=INPUT", help="Join a label's event stream. Repeatable."
        ),
    ] = None,
    tables: Annotated[
        list[str] | None,
        typer.Option(
            "--lookup", metavar="NAME=INPUT", help="Join a table by the rows' NAME_id. Repeatable."
        ),
    ] = None,
    platform: PlatformOption = None,
) -> None:
    """Print a job file that trains on INPUT. Review its columns before you train."""
    events, lookups = parse_streams(streams or []), parse_lookups(tables)
    print(scatterfit.init(source, label, events=events, lookups=lookups, platform=platform), end="")
