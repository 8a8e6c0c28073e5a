"""Sizes the invocations of the gate, and records why one gave no verdict."""

from scatterfit.config.platform import FunctionConfig
from scatterfit.core.billing import compute_cost
from scatterfit.fleet.meter import read_remaining_budget
from scatterfit.nightly.verdicts import read_latest_verdict, write_open_cause
from scatterfit.planner.gate import get_gate_memory_mb, predict_gate_usage
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.run import Run

REMEDY = "`scatterfit resume` runs the gate on your machine"
COST_LIMIT_CAUSE = "limits.max_cost_usd pays for no further invocation of the gate"


async def plan_gate_attempt(run: Run, function: FunctionConfig, now: float) -> int | None:
    """Return the memory in MB for the attempt that was just claimed, or None to omit it.

    The run's budget excludes the first attempt, and must have enough left for all later ones.
    """
    job = run.spec.job
    attempt_count = max(1, len(await run.client.list_objects(run.keys.promotion_attempt_prefix)))
    sizes_mb = [
        max(function.memory_sizes_mb, default=get_gate_memory_mb(job, index))
        for index in range(attempt_count)
    ]
    if attempt_count == 1:
        return sizes_mb[0]
    verdict = await read_latest_verdict(run)
    if verdict is None:  # A killed invocation stores nothing.
        cause = (
            f"the gate's invocation with {sizes_mb[-2]} MB has given no verdict, so it may have "
            f"run out of memory or time; {REMEDY}"
        )
        verdict = await write_open_cause(run, cause, now)
    usages = (predict_gate_usage(job, len(run.spec.buckets), size) for size in sizes_mb[1:])
    cost_usd = sum(compute_cost(usage).total for usage in usages)
    if cost_usd <= await read_remaining_budget(run, await find_latest_control(run)):
        return sizes_mb[-1]
    if COST_LIMIT_CAUSE not in (cause := "; ".join(verdict.failures)):
        await write_open_cause(run, f"{cause}; {COST_LIMIT_CAUSE}", now)
    return None
