"""The command that writes the HTML report."""

from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import JsonOption, PlatformOption, RunArgument, app
from scatterfit.cli.display import print_output_path


@app.command("report")
def write_report(
    run_id: RunArgument,
    output_path: Annotated[
        str | None, typer.Option("--output", metavar="FILE", help="Default: ./RUN.html")
    ] = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Write an HTML page about a run. It has the quality, the bill by cause and the workers."""
    output_path = output_path or f"{run_id}.html"
    scatterfit.write_report(run_id, output_path, platform=platform)
    print_output_path(run_id, output_path, is_json)
