"""Commands that operate on existing runs."""

import sys
import textwrap
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import JsonOption, PlatformOption, RunArgument, app
from scatterfit.cli.comparison import print_comparison
from scatterfit.cli.display import (
    allow_closed_output,
    exit_with_result,
    print_json,
    print_output_path,
    print_result,
)
from scatterfit.cli.escaping import escape_message, print_error
from scatterfit.errors import InvalidJobError
from scatterfit.service.runs.logs import LogEntry
from scatterfit.service.status import RunResult


@app.command("status")
def show_status(
    run_id: RunArgument, is_json: JsonOption = False, platform: PlatformOption = None
) -> None:
    """Show the state of a run and its bill so far. The exit status is that of `train`."""
    exit_with_result(scatterfit.get_status(run_id, platform=platform), is_json)


@app.command("list")
def list_runs(is_json: JsonOption = False, platform: PlatformOption = None) -> None:
    """List the runs in the store, oldest first. Each has its metrics and differing settings."""
    runs = scatterfit.list_runs(platform=platform)
    if is_json:
        print_json({"runs": [run.get_fields() for run in runs]})
        return
    rows = [("RUN", "STATE", "VERSION", "ROWS"), *map(_describe_run, runs)]
    settings = [None if run.output else run.settings for run in runs]
    print_comparison(rows, [run.metrics for run in runs], settings)


def _describe_run(run: RunResult) -> tuple[object, ...]:
    if run.state == "damaged":
        return run.run_id, run.state, None, f"- ({run.reason})"
    return (
        run.run_id,
        run.describe_state(),
        "scoring" if run.output else f"{run.version}/{run.round_count}",
        f"{run.row_count:,}",
    )


@app.command("cancel")
def cancel_run(
    run_id: RunArgument, is_json: JsonOption = False, platform: PlatformOption = None
) -> None:
    """Stop a run. Its committed versions stay, and `resume` continues from the latest."""
    result = scatterfit.cancel(run_id, platform=platform)
    print_result(result, is_json)
    if result.state != "cancelled":
        print(f"nothing was cancelled: the run is {result.state}", file=sys.stderr)


@app.command("logs")
def show_logs(
    run_id: RunArgument, is_json: JsonOption = False, platform: PlatformOption = None
) -> None:
    """Show the events of a run. These are control records, commits, claims and exits."""
    entries = scatterfit.get_logs(run_id, platform=platform)
    with allow_closed_output():
        if is_json:
            print_json({"run_id": run_id, "entries": entries})
        else:
            for entry in entries:
                _print_log_entry(entry)


def _print_log_entry(entry: LogEntry) -> None:
    time = datetime.fromtimestamp(entry.time, UTC).isoformat(timespec="milliseconds")
    worker = ""
    if entry.invocation_id is not None:
        worker = f"worker {entry.worker_index} ({entry.invocation_id[:8]}): "
    print(f"{time}  {entry.kind:<9}  {worker}{escape_message(entry.message)}")
    if entry.traceback:
        print(textwrap.indent(entry.traceback.rstrip(), "    "))


@app.command("verify")
def verify_run(
    run_id: RunArgument, is_json: JsonOption = False, platform: PlatformOption = None
) -> None:
    """Check the manifest chain, checksums and shard coverage. Damage gives exit status 1."""
    result = scatterfit.verify(run_id, platform=platform)
    if is_json:
        print_json(result)
    else:
        print(
            f"{'valid' if result.is_valid else 'damaged'}: {result.manifest_count} manifests, "
            f"{len(result.verified_versions)} intact versions, {len(result.pruned_versions)} pruned"
        )
    for problem in result.problems:
        print_error(problem)
    raise typer.Exit(0 if result.is_valid else 1)


@app.command("prune")
def prune_runs(
    run_id: Annotated[str | None, typer.Argument(metavar="RUN", help="The run id.")] = None,
    is_all: Annotated[bool, typer.Option("--all", help="Prune every run instead of RUN.")] = False,
    kept_count: Annotated[int, typer.Option("--keep", help="The versions to keep.")] = 1,
    abandon: Annotated[
        bool,
        typer.Option(
            "--abandon", help="End a stalled or cancelled run, or an open verdict, for good."
        ),
    ] = False,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Delete the old versions and intermediate objects of a run. The latest version stays."""
    if is_all == (run_id is not None):
        raise InvalidJobError("prune takes either RUN or --all")
    if run_id is not None:
        results = [
            scatterfit.prune(run_id, kept_count=kept_count, abandon=abandon, platform=platform)
        ]
    elif abandon:
        raise InvalidJobError("--all excludes --abandon: name each run to abandon")
    else:
        results = scatterfit.prune_all(kept_count=kept_count, platform=platform)
    if is_json:
        print_json({"runs": results} if is_all else results[0])
        return
    for result in results:
        if result.error is not None:
            print(f"{result.run_id}: skipped, because it is damaged: {result.error}")
            continue
        print(
            f"{result.run_id}: pruned {len(result.pruned_versions)} versions, "
            f"{result.deleted_bytes:,} bytes deleted, {result.remaining_bytes:,} remain"
        )
        if result.is_resumable:
            print("kept the input copies and the open round for `resume`; --abandon deletes them")


@app.command("export")
def export_model(
    run_id: RunArgument,
    directory: Annotated[
        str | None, typer.Argument(metavar="[DIR]", help="A directory or s3:// URL. Default: RUN")
    ] = None,
    output: Annotated[str | None, typer.Option(metavar="DIR", help="The same as DIR.")] = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Write the model of a run that has succeeded."""
    if directory and output and Path(directory) != Path(output):
        raise InvalidJobError(f"DIR is {directory}, but --output is {output}")
    output_directory = directory or output or run_id
    scatterfit.export(run_id, output_directory, platform=platform)
    print_output_path(run_id, output_directory, is_json)
