"""Commands for schedules and the registry."""

from datetime import date
from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import (
    JobArgument,
    JsonOption,
    PlatformOption,
    RunArgument,
    SetOption,
    app,
    create_date_option,
    parse_overrides,
)
from scatterfit.cli.comparison import print_comparison
from scatterfit.cli.display import print_json, print_table
from scatterfit.cli.escaping import print_error
from scatterfit.config.nightly import format_date
from scatterfit.errors import FAILED_CHECK_EXIT_STATUS
from scatterfit.nightly.registry import DamagedEntry, RegistryEntry
from scatterfit.service.scheduling.history import DateStatus, ScheduleStatus

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The `name` of the job.")]

registry_app = typer.Typer(help="Read and change the served model of a job.", no_args_is_help=True)
app.add_typer(registry_app, name="registry")


@app.command("schedule")
def schedule_job(
    job: JobArgument,
    first_date: Annotated[
        date | None, create_date_option("The first date to train. Default: the next occurrence.")
    ] = None,
    assignments: SetOption = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Run a job at the times of its `[schedule]`. This replaces a schedule of the same name."""
    overrides = parse_overrides(assignments)
    status = scatterfit.schedule(job, first_date=first_date, overrides=overrides, platform=platform)
    _print_schedules([status], is_json)


@app.command("schedules")
def list_schedules(
    is_checking: Annotated[
        bool,
        typer.Option("--check", help="Exit with 4 if a schedule's newest outcome needs attention."),
    ] = False,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """List the schedules. Each has its recent dates, and how to repeat a missed one."""
    statuses = scatterfit.list_schedules(platform=platform)
    _print_schedules(statuses, is_json)
    if is_checking:
        problems = [status.describe_problem() for status in statuses] or ["there is no schedule"]
        for problem in filter(None, problems):
            print_error(problem)
        raise typer.Exit(FAILED_CHECK_EXIT_STATUS if any(problems) else 0)


@app.command("unschedule")
def unschedule_job(name: NameArgument, platform: PlatformOption = None) -> None:
    """Remove a schedule. Its runs and its registry stay."""
    scatterfit.unschedule(name, platform=platform)


@registry_app.command("list")
def list_models(
    name: NameArgument, is_json: JsonOption = False, platform: PlatformOption = None
) -> None:
    """List the promoted models of a job. The last one is served."""
    entries = scatterfit.list_models(name, platform=platform)
    if is_json:
        print_json({"name": name, "models": entries})
        return
    models = [entry if isinstance(entry, RegistryEntry) else None for entry in entries]
    print_comparison(
        [("MODEL", "DATE", "RUN", "ORIGIN"), *map(_describe_entry, entries)],
        [model.metrics if model else None for model in models],
        [model.settings if model else None for model in models],
    )


@registry_app.command("export")
def export_model(
    name: NameArgument,
    directory: Annotated[str, typer.Argument(metavar="DIR", help="A directory or s3:// URL.")],
    number: Annotated[
        int | None, typer.Option(min=1, help="The model number. Default: the latest.")
    ] = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Write a promoted model to DIR."""
    entry = scatterfit.export_promoted(name, directory, number=number, platform=platform)
    if is_json:
        print_json(entry)
    else:
        print(f"exported model {entry.number} of {format_date(entry.run_date)} to {directory}")


@registry_app.command("rollback")
def roll_back_model(
    name: NameArgument,
    number: Annotated[
        int | None, typer.Option(min=1, help="The model number. Default: the previous model.")
    ] = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Serve an earlier model, as a new entry. Repeat the command to go further back."""
    _print_served_entry(scatterfit.rollback(name, number=number, platform=platform), is_json)


@registry_app.command("promote")
def promote_model(
    name: NameArgument,
    run_id: RunArgument,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Serve the model of a run, as a new entry. This overrides the gate."""
    _print_served_entry(scatterfit.promote(name, run_id, platform=platform), is_json)


def _print_served_entry(entry: RegistryEntry, is_json: bool) -> None:
    if is_json:
        print_json(entry)
    else:
        print("serving model {} of {}, from run {} ({})".format(*_describe_entry(entry)))


def _describe_entry(entry: RegistryEntry | DamagedEntry) -> tuple[object, ...]:
    if isinstance(entry, DamagedEntry):
        return entry.number, None, None, f"damaged: {entry.error}"
    origin = "by hand" if entry.is_manual else "gate"
    if entry.restored_number:
        origin = f"rollback to {entry.restored_number}"
    return entry.number, format_date(entry.run_date), entry.run_id, origin


def _print_schedules(statuses: list[ScheduleStatus], is_json: bool) -> None:
    if is_json:
        print_json({"schedules": statuses})
        return
    for status in statuses:
        if status.error is not None:
            print(f"{status.name}: damaged: {status.error}; to repair it: scatterfit schedule JOB")
            continue
        assert status.first_date is not None
        hour_count = status.interval_hours or 24
        period = {1: "hour", 24: "day"}.get(hour_count, f"{hour_count} hours")
        first_date = format_date(status.first_date)
        print(f"{status.name}: every {period} at {status.time} UTC from {first_date}")
        rows = [
            (format_date(d.date), d.state, d.run_id, _describe_outcome(d)) for d in status.dates
        ]
        if rows:
            print_table([("DATE", "STATE", "RUN", "OUTCOME"), *rows])


def _describe_outcome(day: DateStatus) -> str | None:
    if day.promotion is not None:
        return day.promotion.format_outcome() + ", and rolled back" * (day.outcome == "rolled_back")
    if day.state == "unavailable":
        return day.outcome
    remedy = None
    if day.state in ("missed", "failed", "damaged"):
        remedy = f"to repeat it: scatterfit train JOB --date {format_date(day.date)}"
    elif day.state in ("stalled", "cancelled"):
        remedy = f"to continue it: scatterfit resume {day.run_id}"
    return "; ".join(filter(None, (day.reason, remedy))) or None
