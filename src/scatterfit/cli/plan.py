"""The command that predicts a run."""

import typer

import scatterfit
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
    job = scatterfit.load_job(job_path, date, overrides=parse_overrides(assignments))
    plan = scatterfit.plan(job, platform=platform)
    if is_json:
        print_json(plan)
    else:
        print_table(_list_rows(plan))
    for refusal in plan.refusals:
        print_error(refusal)
    raise typer.Exit(InvalidJobError.exit_status if plan.refusals else 0)


def _list_rows(plan: "scatterfit.Plan") -> list[tuple[str, str | None]]:
    steps = sorted(plan.step_seconds.items(), key=lambda item: -item[1])[:SHOWN_STEP_COUNT]
    cluster = plan.cluster
    return [
        ("rows", f"{plan.row_count:,}"),
        ("order", plan.row_order),
        ("tuned", plan.tuned.describe() if plan.tuned else None),
        ("parameters", f"{plan.parameter_count:,}" if plan.parameter_count else None),
        ("shards", str(plan.shard_count)),
        ("rounds", str(plan.round_count)),
        ("workers", f"{plan.worker_count} of {plan.memory_mb} MB"),
        ("update", plan.update),
        ("peak memory", f"{plan.peak_memory_mb} MB"),
        ("time", f"{plan.wall_seconds:.1f} s"),
        ("longest steps", ", ".join(f"{name} {seconds:.1f} s" for name, seconds in steps)),
        ("invocations", f"{plan.invocation_count:,}"),
        ("requests", format_requests(plan.requests)),
        ("bill", format_bill(plan.cost_usd)),
        ("  for the join", format_bill(plan.join_cost_usd) if plan.join_cost_usd else None),
        (
            "rented cluster",
            f"${cluster.cost_usd:.4f} for {cluster.vcpu_count} vCPUs and "
            f"{cluster.wall_seconds:.0f} s, projected",
        ),
        ("  assuming", cluster.assumptions),
        *(("note", note) for note in plan.notes),
    ]
