"""The progress display and the summary of a run."""

import os
import shlex
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, redirect_stderr, suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

from scatterfit.cli import START_TIME
from scatterfit.cli.escaping import escape_message, escape_stream, print_error
from scatterfit.core.billing import Cost, RequestCounts
from scatterfit.core.labels import tabulate_labels
from scatterfit.core.segments import tabulate_segments
from scatterfit.errors import FAILED_CHECK_EXIT_STATUS, INTERRUPTED_EXIT_STATUS
from scatterfit.platforms.selection import LOCAL_DIRECTORY
from scatterfit.service.runs.follow import ProgressCallback
from scatterfit.service.status import RunResult, add_total_seconds

DISK_USAGE_NOTE_BYTES = 10**9


@contextmanager
def display_progress() -> Iterator[ProgressCallback]:
    """Print one line per round to standard error, and a progress bar if that is a terminal."""
    # The bar needs escape sequences, so it bypasses `escape_stream`. It shows no user's text.
    console = Console(
        file=sys.__stderr__, stderr=True, markup=False, highlight=False, soft_wrap=True
    )
    columns = SpinnerColumn(), TextColumn("{task.description}"), BarColumn(), TimeElapsedColumn()
    printed_version: int | None = None

    def show_status(status: RunResult) -> None:
        nonlocal printed_version
        if printed_version is None and status.run_id:
            console.print(f"run {status.run_id}")
        for version in range((printed_version or 0) + 1, status.version + 1):
            loss = status.progressive_losses[version - 1]
            text = "no progressive loss" if loss is None else f"progressive loss {loss:.5f}"
            console.print(f"round {version}/{status.round_count}: {text}")
        printed_version = status.version
        description = "evaluating" if status.version == status.round_count else "training"
        description = "scoring" if status.output else description
        bar.update(
            task, description=description, completed=status.version, total=status.round_count
        )

    bar = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    # While the bar runs, Rich replaces `sys.stderr` with a stream that writes to `console`.
    with bar, redirect_stderr(escape_stream(sys.stderr)):
        task = bar.add_task("preparing", total=None)
        yield show_status


@contextmanager
def display_run(platform: Path | None) -> Iterator[ProgressCallback]:
    """Like `display_progress`, and say after Ctrl-C what happens to the run."""
    run_id: str | None = None

    def show_status(status: RunResult) -> None:
        nonlocal run_id
        run_id = status.run_id
        show_progress(status)

    try:
        with display_progress() as show_progress:
            yield show_status
    except KeyboardInterrupt:
        print(_describe_interruption(run_id, platform), file=sys.stderr)
        raise typer.Exit(INTERRUPTED_EXIT_STATUS) from None


def _describe_interruption(run_id: str | None, platform: Path | None) -> str:
    option = f" --platform {shlex.quote(str(platform))}" if platform else ""
    if run_id is None:
        return f"interrupted during submission; `scatterfit list{option}` shows if a run started"
    return (
        f"interrupted: run {run_id} is not cancelled, and keeps its committed versions.\n"
        "Its workers continue and are billed, unless this command started their emulator, "
        "which stops with its last client.\n"
        f"  to continue or follow it: scatterfit resume {run_id}{option}\n"
        f"  to stop it:               scatterfit cancel {run_id}{option}"
    )


@contextmanager
def allow_closed_output() -> Iterator[None]:
    """End the block without an error if the reader of standard output, such as `head`, exits."""
    try:
        yield
        sys.stdout.flush()
    except BrokenPipeError:
        # The interpreter flushes the stream again when it exits.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def print_disk_usage_note() -> None:
    """Say how to free the local emulator's directory once it is large."""
    size = 0
    for path in LOCAL_DIRECTORY.rglob("*"):
        with suppress(FileNotFoundError):  # Another run may be deleting objects.
            size += path.lstat().st_size
    if size > DISK_USAGE_NOTE_BYTES:
        print(
            f"note: {LOCAL_DIRECTORY} holds {size / 1e9:.1f} GB. `scatterfit prune --all` keeps "
            "only the last version of each run, and deleting the directory removes all runs",
            file=sys.stderr,
        )


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def print_output_path(run_id: str, path: str, is_json: bool) -> None:
    if is_json:
        print_json({"run_id": run_id, "path": path})
    else:
        print(escape_message(path))


def print_table(rows: Sequence[Sequence[object]]) -> None:
    """Print left-aligned columns. None is shown as a dash."""
    cells = [["-" if value is None else escape_message(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def format_requests(requests: RequestCounts) -> str:
    counts = msgspec.structs.asdict(requests).items()
    return ", ".join(f"{count:,} {name}" for name, count in counts)


def format_bill(cost: Cost) -> str:
    causes = f"functions ${cost.functions:.4f}, requests ${cost.requests:.4f}"
    return f"${cost.total:.4f} at list prices ({causes}, storage ${cost.storage:.4f})"


def format_result(result: RunResult) -> str:
    rows = [("run", result.run_id), ("state", result.describe_state()), ("reason", result.reason)]
    immature_count = next((label.immature_row_count for label in (result.labels or {}).values()), 0)
    duplicate_count = result.duplicate_row_count
    qualifier = "at least " if result.is_version_lower_bound else ""
    version = f"{qualifier}{result.version} of {result.round_count}"
    rows += [
        ("output", result.output) if result.output else ("version", version),
        ("model digest", result.model_digest),
        ("rows", _describe_rows(result)),
        ("trained rows", _describe_trained_rows(result)),
        ("skipped rows", _describe_skipped_rows(result)),
        ("immature rows", f"{immature_count:,}" if immature_count else None),
        ("duplicate rows", f"{duplicate_count:,}" if duplicate_count else None),
        *(("note", row_id.describe_effect()) for row_id in result.frequent_row_ids or ()),
        *(
            (f"lookup {name}", f"{lookup.match_rate:.2%} of {lookup.row_count:,} rows matched")
            for name, lookup in (result.lookups or {}).items()
        ),
        ("filtered rows", f"{result.filtered_row_count:,}" if result.filtered_row_count else None),
    ]
    if result.metrics is not None:
        metrics = msgspec.structs.asdict(result.metrics).items()
        rows += [
            (name.replace("_", " "), f"{value:.5f}") for name, value in metrics if value is not None
        ]
    rows += [
        ("intercept", result.intercept.format_outcome() if result.intercept else None),
        ("tuned", result.tuned.describe(bool(result.warm_start_run)) if result.tuned else None),
        ("date", result.date.isoformat() if result.date else None),
        ("warm start", result.warm_start_run),
        ("registry", result.promotion.format_outcome() if result.promotion else None),
    ]
    if result.wall_seconds is not None:
        rows.append(("time", f"{result.wall_seconds:.1f} s"))
    if result.total_seconds is not None:
        rows.append(("total time", f"{result.total_seconds:.1f} s"))
    if result.requests is not None and result.cost_usd is not None:
        rows += [
            ("invocations", f"{result.invocation_count:,}"),
            ("requests", format_requests(result.requests)),
            ("bill", format_bill(result.cost_usd)),
        ]
    return "\n".join(
        f"{name:<20}{escape_message(value)}" for name, value in rows if value is not None
    )


def print_result(result: RunResult, is_json: bool) -> None:
    print(result.encode_json().decode() if is_json else format_result(result))
    if not is_json:
        tables = [tabulate_labels(result.labels), *tabulate_segments(result.segment_metrics)]
        for table in filter(None, tables):
            print()
            print_table(table)


def exit_with_result(result: RunResult, is_json: bool, is_checking: bool = False) -> NoReturn:
    if result.total_seconds is not None:
        result = add_total_seconds(result, START_TIME)
    print_result(result, is_json)
    if result.reason is not None:
        print_error(f"the run is {result.describe_state()}: {result.reason}")
    promotion = result.promotion
    if is_checking and promotion and promotion.failures and not promotion.is_promoted:
        print_error(f"the model was {promotion.format_outcome()}")
        raise typer.Exit(FAILED_CHECK_EXIT_STATUS)
    raise typer.Exit(result.exit_status)


def _describe_rows(result: RunResult) -> str:
    metrics = result.metrics
    if result.output or (metrics and (metrics.rmse is not None or metrics.accuracy is not None)):
        return f"{result.row_count:,}"  # Only binary labels have positives.
    return f"{result.row_count:,} ({result.positive_count:,} positive)"


def _describe_trained_rows(result: RunResult) -> str | None:
    training = (result.settings or {}).get("training", {})
    rate = training.get("negative_sampling_rate", 1)
    if rate == 1 or result.trained_row_count is None:
        return None
    return f"{result.trained_row_count:,} (negative_sampling_rate = {rate:g})"


def _describe_skipped_rows(result: RunResult) -> str | None:
    counts = result.skipped_row_count, result.holdout_skipped_row_count
    return "{:,} in train, {:,} in holdout".format(*counts) if any(counts) else None
