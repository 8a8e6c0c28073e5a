"""Cancelling and resuming a run. Each change is one record of the control log."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import asdict, replace

from scatterfit.config.job import LimitsConfig, WorkersConfig, convert_table
from scatterfit.config.section import ConfigSection
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.errors import FunctionError, InvalidJobError, RepairError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.fleet.launch import Invoke, relaunch_fleet
from scatterfit.fleet.meter import describe_cost_limit, find_limit_refusal, is_budget_spent
from scatterfit.fleet.stalls import OBSERVER_MARGIN_SECONDS
from scatterfit.fleet.watchdog import read_activity
from scatterfit.nightly.model_pins import pin_resumed_run
from scatterfit.nightly.verdicts import read_latest_verdict
from scatterfit.planner.checkpoints import estimate_checkpoint_bytes
from scatterfit.protocol.control import (
    Control,
    Fleet,
    append_control,
    find_last_control_record,
    find_latest_control,
)
from scatterfit.protocol.outcome import has_succeeded, record_success
from scatterfit.protocol.progress import read_clock_offset, read_stall_time
from scatterfit.protocol.replay import Replay, is_replay_open, read_replay_view
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Topology
from scatterfit.service.maintenance.repair import prepare_repair
from scatterfit.service.runs.usage_margins import reduce_usage_margins

ACTIVITY_POLL_COUNT = 12


class RunChanges(ConfigSection, frozen=True, kw_only=True):
    """The limits and resources that `resume` replaces. None keeps the current value."""

    max_cost_usd: float | None = None
    stall_timeout_seconds: float | None = None
    worker_count: int | None = None
    memory_mb: int | None = None
    lifetime_seconds: int | None = None

    def apply_to(self, control: Control, topology: Topology) -> Control:
        """Return `control` with the new settings, which apply to the fleet of every stage.

        Raises `InvalidJobError` as a job file with them would.
        """
        fleets = tuple(
            self._change_fleet(fleet, topology.count_fleet_shards(index))
            for index, fleet in enumerate(control.list_fleets())
        )
        limits = convert_table(self._change_fields(control.limits), LimitsConfig, "resume")
        return replace(control.replace_fleets(fleets, control.fleet_index), limits=limits)

    def _change_fleet(self, fleet: Fleet, shard_count: int) -> Fleet:
        fields = self._change_fields(fleet)
        worker_count = fields.pop("worker_count")
        warm_up_count = fields.pop("warm_up_count")
        convert_table({"count": worker_count, **fields}, WorkersConfig, "resume")
        worker_count = min(worker_count, shard_count)
        if worker_count != fleet.worker_count:  # The warm-ups would exceed the new bound.
            warm_up_count = 0
        return Fleet(worker_count, **fields, warm_up_count=warm_up_count)

    def _change_fields(self, table: Fleet | LimitsConfig) -> dict[str, Any]:
        changes = {name: value for name, value in asdict(self).items() if value is not None}
        return {name: changes.get(name, value) for name, value in asdict(table).items()}


NO_CHANGES = RunChanges()


async def cancel_run(launcher: WorkerLauncher, run: Run) -> Control:
    """Cancel a running or stalled run, and return the last record. Others stay as they are.

    The repair of a run that has succeeded is cancelled too, and that run stays succeeded.
    """
    control = await find_latest_control(run)
    await run.find_latest_commit()
    decides_outcome = control.decides_outcome
    while control.state in ("running", "stalled") and (
        not has_succeeded(run, control) or await is_replay_open(run, control.replay)
    ):
        now = launcher.get_wall_time()
        reason = "cancelled by the user"
        control = await append_control(
            run, control, launcher.launcher_id, now, state="cancelled", reason=reason
        )
    if control.state == "cancelled" and control.decides_outcome and not decides_outcome:
        # Until that record, a result of release 0.1.0 was a success, which a reader may have seen.
        await run.find_latest_commit()
        if run.is_finished():
            return await _accept_result(launcher, run, control)
    return control


async def resume_run(
    launcher: WorkerLauncher,
    run: Run,
    changes: RunChanges = NO_CHANGES,
    is_fleet_alive: bool | None = None,
    invoke: Invoke | None = None,
    restore_inputs: Callable[[Run, Replay | None], Awaitable[None]] | None = None,
    checks_all_versions: bool = False,
) -> Control:
    """Make sure that `run` has workers with the requested settings, and return the last record.

    A run that has failed stays as it is. So does one that has succeeded, or a live one unless
    `changes` alters a setting, provided that it needs no repair. `is_fleet_alive` is what the
    platform reports. With None, the store is observed for up to the inactivity timeout.
    `invoke` replaces `launcher.invoke`, unless the fleet has to replay a round.
    `restore_inputs` is called before new workers start, and if the gate has to run again.
    See `prepare_repair` for `checks_all_versions`.
    """
    control = await find_last_control_record(run)
    if control.state == "failed" and not control.follows_success:
        return control
    replay = await prepare_repair(run, control, checks_all_versions)
    view = await read_replay_view(run, replay)
    if view.is_finished():
        verdict = await read_latest_verdict(view)
        if restore_inputs is not None and verdict is not None and not verdict.is_final:
            await restore_inputs(run, None)
        return await _accept_result(launcher, view, control)
    await _check_kernel_version(run)
    if control.state != "running":
        await pin_resumed_run(run)
    requested = changes.apply_to(control, run.topology)
    is_served = replay is None or await is_replay_open(run, control.replay)
    if control.state == "running" and is_served and requested == control:
        if is_fleet_alive is None:
            is_fleet_alive = await _observe_fleet(launcher, view)
        if is_fleet_alive or view.is_finished():
            return control
    if restore_inputs is not None:
        await restore_inputs(run, replay)
    if changes.memory_mb is not None:
        control = replace(control, is_memory_declared=True)
    control = await _relaunch_run(launcher, view, control, requested, replay, invoke)
    if control.author == launcher.launcher_id or control.state == "cancelled":
        return control
    # A rival took the epoch. If its record says running, it has workers.
    return await resume_run(
        launcher,
        run,
        changes,
        is_fleet_alive=True,
        invoke=invoke,
        restore_inputs=restore_inputs,
        checks_all_versions=checks_all_versions,
    )


async def _check_kernel_version(run: Run) -> None:
    spec = run.spec
    if spec.kernel_version == KERNEL_VERSION:
        return
    cause = f"it has kernel version {spec.kernel_version}, and this release has {KERNEL_VERSION}"
    remedy = "Run `score` again" if spec.scoring else "Train its job again"
    if not spec.scoring and (version := await run.find_latest_checkpoint()):
        remedy += f' with warm_start_run = "{spec.run_id}" and warm_start_version = {version}'
    raise InvalidJobError(
        f"cannot resume run {spec.run_id}: {cause}. "
        f"{remedy}, or resume it with the release that started it"
    )


async def _accept_result(launcher: WorkerLauncher, run: Run, control: Control) -> Control:
    """Finish a run whose result and final version are intact. The watchdog sweeps it.

    The result may have followed a cancellation. A replay is dropped, since its damage is gone.
    """
    if has_succeeded(run, control) and not await is_replay_open(run, control.replay):
        return control
    now = launcher.get_wall_time()
    await run.client.create(run.keys.get_active_marker(control.epoch + 1), b"")
    state = "succeeded" if has_succeeded(run, control) else "running"
    if control.state == "cancelled" or control.replay is not None:
        control = await append_control(
            run, control, launcher.launcher_id, now, state=state, reason="resumed", replay=None
        )
    return await record_success(run, control, launcher.launcher_id, now)


async def _observe_fleet(launcher: WorkerLauncher, run: Run) -> bool:
    """Return whether any worker shows a sign of life, and the run is not overdue."""
    activity = await read_activity(run)
    offset_seconds = await read_clock_offset(run, launcher.get_wall_time())
    now = launcher.get_wall_time() + offset_seconds
    if activity.is_abandoned(now):
        return False
    if await read_stall_time(run, activity.control, now, OBSERVER_MARGIN_SECONDS) <= now:
        return False
    for _ in range(ACTIVITY_POLL_COUNT):
        await asyncio.sleep(activity.control.get_inactivity_timeout() / ACTIVITY_POLL_COUNT)
        # An old object that only becomes visible now changes the ETags too, but not the time.
        latest = await read_activity(run)
        if latest._replace(liveness_etags=activity.liveness_etags) != activity:
            return True
    return False


async def _relaunch_run(
    launcher: WorkerLauncher,
    run: Run,
    control: Control,
    requested: Control,
    replay: Replay | None,
    invoke: Invoke | None,
) -> Control:
    """An earlier replay is dropped, since the damaged object may have been restored."""

    async def stall_run(previous: Control, reason: str) -> Control:
        if replay is not None and replay.follows_success:
            raise RepairError(f"cannot repair run {run.spec.run_id}: {reason}")
        now = launcher.get_wall_time()
        return await append_control(
            run, previous, launcher.launcher_id, now, state="stalled", reason=reason
        )

    limits = requested.limits
    fleets = requested.list_fleets()
    if limits.max_cost_usd < control.limits.max_cost_usd:
        await reduce_usage_margins(run)
    limited = replace(control, limits=limits)
    if await is_budget_spent(run, limited):
        return await stall_run(limited, describe_cost_limit(run, limited))
    is_lowered = limits.max_cost_usd < control.limits.max_cost_usd and not run.spec.scoring
    checkpoint_bytes = estimate_checkpoint_bytes(run.spec.job) if is_lowered else 0
    memory_mb = max(fleet.memory_mb for fleet in fleets)
    refusal = find_limit_refusal(limits.max_cost_usd, memory_mb, checkpoint_bytes)
    if refusal and (fleets, limits) != (control.list_fleets(), control.limits):
        raise InvalidJobError(refusal)
    # The marker comes first, so that the watchdog knows of every run whose record says running.
    await run.client.create(run.keys.get_active_marker(control.epoch + 1), b"")
    try:
        return await relaunch_fleet(
            launcher,
            run,
            control.replace_fleets(fleets, control.fleet_index),
            "resumed",
            invoke if replay is None else None,
            limits=limits,
            replay=replay,
            generation=control.generation + (replay is not None),
        )
    except FunctionError as error:
        latest = await find_last_control_record(run, control)
        return await stall_run(latest, str(error)) if latest.state == "running" else latest
