"""The commands that precede a run: they predict it, and check the platform."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import scatterfit
from scatterfit.cli.allocation import share_one_heap
from scatterfit.cli.application import (
    DateOption,
    JobArgument,
    JsonOption,
    PlatformOption,
    SetOption,
    app,
    parse_overrides,
)
from scatterfit.cli.display import format_bill, format_requests, print_json, print_table
from scatterfit.cli.escaping import print_error
from scatterfit.errors import InvalidJobError
from scatterfit.service.doctor.results import Diagnosis

if TYPE_CHECKING:
    from scatterfit.planner.plans import FleetPlan

SHOWN_STEP_COUNT = 4


@app.command("plan")
def plan_job(
    job_path: JobArgument,
    date: DateOption = None,
    assignments: SetOption = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Predict the time, bill and memory of a job, and spend nothing."""
    share_one_heap()
    job = scatterfit.load_job(job_path, date, overrides=parse_overrides(assignments))
    plan = scatterfit.plan(job, platform=platform)
    if is_json:
        print_json(plan)
    else:
        print_table(_list_rows(plan))
    for refusal in plan.refusals:
        print_error(refusal)
    raise typer.Exit(InvalidJobError.exit_status if plan.refusals else 0)


@app.command("doctor")
def check_platform(
    job_path: Annotated[
        Path | None, typer.Argument(metavar="JOB", help="A job file whose needs are checked too.")
    ] = None,
    date: DateOption = None,
    assignments: SetOption = None,
    is_json: JsonOption = False,
    platform: PlatformOption = None,
) -> None:
    """Invoke the function once, and check that it can run a job. Exits with 1 if it cannot."""
    from scatterfit.service.api.diagnosis import doctor

    overrides = parse_overrides(assignments)
    job = scatterfit.load_job(job_path, date, overrides=overrides) if job_path else None
    diagnosis = doctor(job, platform=platform)
    if is_json:
        print_json(diagnosis)
    else:
        print_diagnosis(diagnosis)
    raise typer.Exit(0 if diagnosis.is_healthy else 1)


def print_diagnosis(diagnosis: Diagnosis) -> None:
    rows: list[tuple[str, ...]] = []
    for check in diagnosis.checks:
        rows.append((check.state, check.name, check.detail))
        if check.remedy:
            rows.append(("", "  remedy", check.remedy))
    print_table(rows)


def _list_storage_rows(plan: "scatterfit.Plan") -> list[tuple[str, str]]:
    if (quote := plan.storage) is None:
        return []
    growth_usd = quote.monthly_growth_usd
    return [
        ("stored per run", f"{quote.bytes_per_run / 1e6:,.1f} MB"),
        (
            "  keeping all",
            f"${growth_usd:.4f} a month after one month, and ${12 * growth_usd:.4f} after a year",
        ),
        (
            f"  keeping {quote.keep_count}",
            f"${quote.retained_monthly_usd:.4f} a month, with registry.keep_count",
        ),
    ]


def _describe_fleet(fleet: "FleetPlan") -> str:
    return f"{fleet.worker_count} of {fleet.memory_mb} MB, for {fleet.seconds:.1f} s"


def _list_rows(plan: "scatterfit.Plan") -> list[tuple[str, str | None]]:
    steps = sorted(plan.step_seconds.items(), key=lambda item: -item[1])[:SHOWN_STEP_COUNT]
    cluster = plan.cluster
    rate = plan.negative_sampling_rate
    trained_rows = f"{plan.trained_row_count:,} (negative_sampling_rate = {rate:g})"
    return [
        ("rows", f"{plan.row_count:,}"),
        ("trained rows", f"about {trained_rows}" if rate < 1 else None),
        ("order", plan.row_order),
        ("tuned", plan.tuned.describe(bool(plan.warm_start_run)) if plan.tuned else None),
        *(
            (f"lookup {name}", f"{t.method}, about {t.row_count:,} rows in {t.memory_mb:,} MB")
            for name, t in plan.lookups.items()
        ),
        ("parameters", f"{plan.parameter_count:,}" if plan.parameter_count else None),
        ("shards", str(plan.shard_count)),
        ("rounds", str(plan.round_count)),
        ("workers", f"{plan.worker_count} of {plan.memory_mb} MB"),
        *((f"  for the {fleet.stage}", _describe_fleet(fleet)) for fleet in plan.fleets[:-1]),
        ("update", plan.update),
        ("peak memory", f"{plan.peak_memory_mb} MB"),
        ("time", f"{plan.total_seconds:.1f} s, of which workers run {plan.wall_seconds:.1f} s"),
        ("longest steps", ", ".join(f"{name} {seconds:.1f} s" for name, seconds in steps)),
        ("invocations", f"{plan.invocation_count:,}"),
        ("requests", format_requests(plan.requests)),
        ("bill", format_bill(plan.cost_usd)),
        ("  for the join", format_bill(plan.join_cost_usd) if plan.join_cost_usd else None),
        *_list_storage_rows(plan),
        (
            "rented cluster",
            f"${cluster.cost_usd:.4f} for {cluster.vcpu_count} vCPUs and "
            f"{cluster.wall_seconds:.0f} s, projected",
        ),
        ("  assuming", cluster.assumptions),
        *(("note", note) for note in plan.notes),
    ]
