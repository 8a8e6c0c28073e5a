"""The reason of a stalled run: the round, the missing shards and the failures behind them."""

import asyncio
from collections.abc import Callable

from scatterfit.core.concurrency import gather
from scatterfit.fleet.children import Children
from scatterfit.protocol.control import Control
from scatterfit.protocol.failures import Failure, list_latest_messages, read_failures, write_failure
from scatterfit.protocol.progress import list_round_outputs, read_round_start_time
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import Step

MAX_LISTED_SHARD_COUNT = 20
FAILURE_INTERVAL_SECONDS = 4.0


async def describe_stall(run: Run, control: Control, cause: str) -> str:
    round_index = run.get_unconfirmed_round_index()
    graph = run.topology.get_graph(round_index)
    listings = await list_round_outputs(run, round_index)
    present = {info.key for listing in listings.values() for info in listing}
    stage = run.topology.get_stage(round_index)
    missing_tasks = [
        task
        for index in graph.shards
        for task in graph.list_tasks(round_index, index)
        if task.step is not Step.MANIFEST
        and run.keys.get_output(task, control.generation, stage.is_retained_input(task)).key
        not in present
    ]
    # The tasks of later steps only wait for those of the earliest incomplete one.
    step = min((task.step for task in missing_tasks), key=list(Step).index, default=None)
    missing = [str(task.shard_index) for task in missing_tasks if task.step is step]
    if len(missing) > MAX_LISTED_SHARD_COUNT:
        missing[MAX_LISTED_SHARD_COUNT:] = [f"and {len(missing) - MAX_LISTED_SHARD_COUNT} more"]
    return (
        f"round {round_index}: {cause}; missing shards: {', '.join(missing) or 'none'}; "
        f"last error: {await _describe_failures(run, control)}"
    )


async def store_failures(
    run: Run, children: Children, find_own_failure: Callable[[], Failure | None]
) -> None:
    """Store what this worker knows about failures while a round is slow, once for each kind."""
    round_index = None
    while True:
        if round_index != run.get_open_round_index():
            round_index = run.get_open_round_index()
            stored_kinds: set[str] = set()
        await asyncio.sleep(FAILURE_INTERVAL_SECONDS)
        if round_index != run.get_open_round_index():
            continue
        failures = {failure.kind: failure for failure in children.failures}
        children.failures.clear()
        if own_failure := find_own_failure():
            failures[own_failure.kind] = own_failure
        new_failures = [failures[kind] for kind in sorted(failures.keys() - stored_kinds)]
        stored_kinds.update(failures)
        await gather(write_failure(run.client, run.keys, failure) for failure in new_failures)


async def _describe_failures(run: Run, control: Control) -> str:
    start_time = await read_round_start_time(run, control)
    if messages := list_latest_messages(await read_failures(run), start_time):
        return "; ".join(messages)
    if not await run.client.list_objects(run.keys.get_liveness_prefix(control.launch_epoch)):
        return (
            "no worker has started and stored its claim, as when the function fails, or waits "
            "for a machine or for the concurrency quota"
        )
    memory_mb = control.fleet.memory_mb
    return f"no worker recorded one, as after a kill for exceeding workers.memory_mb = {memory_mb}"
