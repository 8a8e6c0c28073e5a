"""Commands that train and predict."""

import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

import scatterfit
from scatterfit.cli.allocation import share_one_heap
from scatterfit.cli.application import (
    CheckOption,
    DateOption,
    DetachOption,
    JobArgument,
    JsonOption,
    OutputOption,
    PlatformOption,
    RunArgument,
    SetOption,
    app,
    parse_overrides,
)
from scatterfit.cli.display import (
    display_progress,
    display_run,
    exit_with_result,
    print_disk_usage_note,
)
from scatterfit.config.model import ModelConfig
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.local.servers import open_local_platform
from scatterfit.service.submission.compilation import start_compilation

DEMO_ROW_COUNT = 1_000_000


@app.command("demo")
def run_demo(is_json: JsonOption = False) -> None:
    """Train on generated logs. This runs 4 emulated workers and prints the quality and the bill."""
    start_compilation(ModelConfig())
    from scatterfit.kernels.progress import observe_compilation  # Imports Numba.

    def report_count(count: int) -> None:
        print(f"compiling kernels for the first run: {count} functions done", file=sys.stderr)

    with (
        tempfile.TemporaryDirectory(prefix="scatterfit-demo-") as name,
        observe_compilation(report_count),
    ):
        directory = Path(name)
        print(f"generating {DEMO_ROW_COUNT:,} rows", file=sys.stderr)
        scatterfit.generate_logs(directory, DEMO_ROW_COUNT)
        job = {
            "name": "demo",
            "data": {"train": directory / "train", "holdout": directory / "holdout"},
            "model": {"parameter_count": 2_000_000},
            "training": {"shard_count": 4, "round_count": 8},
        }
        with open_local_platform(directory / "emulator") as platform, display_progress() as show:
            result = scatterfit.train(job, platform=platform, on_progress=show)
    exit_with_result(result, is_json)


@app.command("train")
def train_job(
    job_path: JobArgument,
    date: DateOption = None,
    assignments: SetOption = None,
    output_directory: OutputOption = None,
    is_json: JsonOption = False,
    is_detached: DetachOption = False,
    is_checking: CheckOption = False,
    is_trial: Annotated[
        bool, typer.Option("--no-promote", help="Run the gate, but leave the registry unchanged.")
    ] = False,
    platform: PlatformOption = None,
) -> None:
    """Run a job on function workers."""
    share_one_heap()
    job = scatterfit.load_job(job_path, date, overrides=parse_overrides(assignments))
    if is_trial and job.registry is not None:
        job = replace(job, registry=replace(job.registry, promote=False))
    if is_detached:
        if output_directory is not None:
            raise InvalidJobError("--detach excludes --output: use `scatterfit export` afterwards")
        if is_checking:
            raise InvalidJobError("--detach excludes --check: use `resume --check` afterwards")
        exit_with_result(scatterfit.submit(job, platform=platform), is_json)
    with display_run(platform) as show:
        result = scatterfit.train(job, output_directory, platform=platform, on_progress=show)
    print_disk_usage_note()
    exit_with_result(result, is_json, is_checking)


@app.command("resume")
def resume_run(
    run_id: RunArgument,
    output_directory: OutputOption = None,
    is_json: JsonOption = False,
    is_detached: DetachOption = False,
    is_checking: CheckOption = False,
    max_cost_usd: Annotated[
        float | None, typer.Option(help="Replaces limits.max_cost_usd, which covers the whole run.")
    ] = None,
    stall_timeout_seconds: Annotated[
        float | None, typer.Option(help="Replaces limits.stall_timeout_seconds.")
    ] = None,
    worker_count: Annotated[int | None, typer.Option(help="Replaces workers.count.")] = None,
    memory_mb: Annotated[int | None, typer.Option(help="Replaces workers.memory_mb.")] = None,
    lifetime_seconds: Annotated[
        int | None, typer.Option(help="Replaces workers.lifetime_seconds.")
    ] = None,
    platform: PlatformOption = None,
) -> None:
    """Continue a run from its latest version. The options replace its limits and resources."""
    changes = scatterfit.RunChanges(
        max_cost_usd=max_cost_usd,
        stall_timeout_seconds=stall_timeout_seconds,
        worker_count=worker_count,
        memory_mb=memory_mb,
        lifetime_seconds=lifetime_seconds,
    )
    with display_run(platform) as show:
        result = scatterfit.resume(
            run_id,
            output_directory,
            changes=changes,
            detach=is_detached,
            platform=platform,
            on_progress=show,
        )
    exit_with_result(result, is_json, is_checking)


@app.command("reference")
def train_reference(
    job_path: JobArgument,
    date: DateOption = None,
    assignments: SetOption = None,
    output_directory: OutputOption = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Train a job on this machine, without a store. The model is the same as that of `train`."""
    job = scatterfit.load_job(job_path, date, overrides=parse_overrides(assignments))
    with display_progress() as show:
        result = scatterfit.train_reference(
            job, output_directory, platform=platform, on_progress=show
        )
    exit_with_result(result, is_json)
