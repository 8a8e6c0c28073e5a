"""Garbage collection.

Deleting a key reopens it to stale writers. That is safe only for a round whose manifest exists:
whatever is built on the reopened key then loses its commit.

A deletion can arrive at any time, so it follows from one control record, and spares the generations
and epochs after it. Those belong to a replay or a resume that the caller has not seen.
"""

from functools import partial
from itertools import filterfalse

from scatterfit.core.concurrency import gather
from scatterfit.protocol.control import Control, find_latest_control
from scatterfit.protocol.keys import FRAME_COPY_PREFIX, parse_input_generation
from scatterfit.protocol.manifest import Commit
from scatterfit.protocol.records import wait_until_visible
from scatterfit.protocol.replay import is_replay_open
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.protocol.topology import Step, Task
from scatterfit.storage.interface import Location

RETAINED_ROUND_COUNT = 2


def is_intermediate(stage: Stage, task: Task) -> bool:
    """Return whether neither a version nor a worker that catches up needs the output of `task`."""
    kept_steps = (*stage.graph.retained_steps, Step.MANIFEST)
    return task.step not in kept_steps and not stage.is_retained_input(task)


async def collect_garbage(run: Run, commit: Commit) -> None:
    """Delete the intermediate outputs of the round that is two behind `commit`."""
    round_index = commit.round_index - RETAINED_ROUND_COUNT
    if round_index >= run.topology.first_round_index:
        await delete_intermediate_outputs(run, round_index)


async def delete_intermediate_outputs(run: Run, round_index: int) -> None:
    """The round must be committed."""
    stage = run.topology.get_stage(round_index)
    tasks = [
        task
        for shard_index in stage.graph.shards
        for task in stage.graph.list_tasks(round_index, shard_index)
        if is_intermediate(stage, task)
    ]
    if tasks:
        generation = (await run.get_commit(round_index)).manifest.generation
        await run.client.delete(run.keys.get_output(task, generation) for task in tasks)


async def list_directory(run: Run, directory: str) -> list[Location]:
    """Return the keys under a striped directory of the run, from all buckets."""
    prefixes = run.keys.list_striped_prefixes(directory)
    listings = await gather(run.client.list_objects(prefix) for prefix in prefixes)
    return [
        Location(prefix.bucket, info.key)
        for prefix, listing in zip(prefixes, listings, strict=True)
        for info in listing
    ]


async def list_round_objects(run: Run, control: Control) -> list[Location]:
    """Return the keys under `rounds/`, except those of the generations after `control`."""

    def is_later(location: Location) -> bool:
        names = location.key.removeprefix(run.keys.prefix).split("/")
        return len(names) == 4 and int(names[2]) > control.generation

    return list(filterfalse(is_later, await list_directory(run, "rounds")))


async def sweep_finished_run(
    run: Run, control: Control | None = None, keeps_frames: bool = True, abandon: bool = False
) -> None:
    """Delete all that a run that has succeeded no longer needs, unless it is being repaired.

    A later repair needs the copies of data frames, because no client can upload those again.
    Only `abandon` deletes the uploads for a repair that has not started.
    """
    if not run.is_finished():
        raise ValueError(f"run {run.spec.run_id} has no committed result")
    control = control or await find_latest_control(run)
    if control.state == "running" and await is_replay_open(run, control.replay):
        return
    has_gate = run.spec.job.registry is not None
    if has_gate and not await has_final_verdict(run):
        return  # The gate reads the holdout, and the active marker lets the watchdog retry it.
    listings = await gather([list_round_objects(run, control), list_directory(run, "inputs")])
    frame_prefix = run.keys.get_uploaded_input(FRAME_COPY_PREFIX).key
    await run.client.delete(
        location
        for listing in listings
        for location in listing
        if not (keeps_frames and location.key.startswith(frame_prefix))
        and (abandon or parse_input_generation(location.key) <= control.generation)
    )
    await remove_active_markers(run, control)


async def has_final_verdict(run: Run) -> bool:
    """Return whether the gate has stored its decision, and so reads no more rows."""
    return any(await gather(map(run.client.head, run.keys.promotion_copies)))


async def remove_active_markers(run: Run, control: Control) -> None:
    """Remove a run that has ended by the record `control` from the watchdog's list."""
    prefix = run.keys.active_prefix
    await run.client.delete(
        Location(prefix.bucket, info.key)
        for info in await run.client.list_objects(prefix)
        if int(info.key.removeprefix(prefix.key)) <= control.epoch
    )


async def prune_versions(run: Run, control: Control, kept_count: int) -> list[int]:
    """Delete all versions but the last `kept_count`, and the slices of restarted rounds.

    Returns the versions that this call pruned. It spares the latest version, those since the
    checkpoint of a kept one, and what a replay writes that starts after the record `control`.
    """
    latest_version = await run.find_latest_version()
    versions = run.topology.list_versions(latest_version + 1)
    first_kept_version = run.topology.get_checkpoint(
        min(versions[-max(1, kept_count) :], default=1)
    )
    kept_versions = [version for version in versions if version >= first_kept_version]
    pruned_versions = []
    for version in versions[: -len(kept_versions)]:
        # `create` also returns False if a repeated request meets the marker of its first attempt.
        if not await run.is_pruned(version):
            await run.client.create(run.keys.get_prune_marker(version), b"")
            pruned_versions.append(version)
    # A reader that finds a slice missing must find the marker, or it reports damage.
    for marker in map(run.keys.get_prune_marker, pruned_versions):
        await wait_until_visible(run.client, partial(run.client.head, marker), marker.key)
    kept_generations = {
        version: (await run.get_commit(version)).manifest.generation for version in kept_versions
    }

    def is_garbage(location: Location) -> bool:
        names = location.key.removeprefix(run.keys.prefix).split("/")
        if len(names) != 4:  # A tool that restores a store may add directory markers.
            return False
        _, version, generation, _ = names
        if int(version) in kept_generations:
            # A later generation may be a replay's, and then the only intact copy.
            return int(generation) < kept_generations[int(version)]
        return 0 < int(version) < first_kept_version and int(generation) <= control.generation

    await run.client.delete(filter(is_garbage, await list_directory(run, "versions")))
    return pruned_versions
