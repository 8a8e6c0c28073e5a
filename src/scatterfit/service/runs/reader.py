"""Reads the versions of a run while it trains."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from functools import cache, partial
from itertools import count, takewhile
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_monotonic_time, map_concurrently
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import Model
from scatterfit.errors import InvalidJobError, RunEndedError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.protocol.control import Control, find_latest_control
from scatterfit.protocol.manifest import Evaluation, Manifest
from scatterfit.protocol.outcome import has_succeeded, read_evaluation
from scatterfit.protocol.restoration import VersionedState, restore_slice
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import PARAMETER_SECTION
from scatterfit.protocol.versions import open_version
from scatterfit.service.status import RunResult, read_status

Result = TypeVar("Result")

ReadStatus = Callable[[], Awaitable[RunResult]]
"""Returns the status as the platform's knowledge of the workers completes it."""

POLL_INTERVAL_SECONDS = 0.25
STATUS_INTERVAL_SECONDS = 10.0
MAX_OVERDUE_SECONDS = 300.0
"""A watchdog restarts an overdue run or records its stall within three checks."""


@dataclass(frozen=True, repr=False)
class ModelVersion:
    """A whole committed version in memory. Every slice was checked against `manifest`."""

    number: int
    manifest: Manifest
    slices: list[Buffer]
    """The parameters of each slice, as `Replica.load_slice` takes them."""
    run: Run
    intercept: InterceptFit | None = None
    """Only in the last version of a run that has succeeded."""

    def __repr__(self) -> str:
        return f"ModelVersion(run_id={self.manifest.run_id!r}, number={self.number})"

    def compute_digest(self) -> str:
        """Return the digest of the parameter values. For the last version it is `model_digest`."""
        from scatterfit.service.runs.replicas import create_replica  # Reading needs no kernel.

        run = self.run.select_stage(self.number)
        return create_replica(run, self.slices, self.intercept).compute_digest()


class VersionReader:
    """Reads committed versions. A read raises `VersionPrunedError` or `DamagedVersionError`."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self._get_model = cache(self.create_model)
        self._states: dict[int, VersionedState] = {}

    async def read_version(self, number: int) -> ModelVersion:
        """Return a whole version. The next one then takes a single merge of each slice."""
        read_slice = partial(self.read_parameters, number, keeps_state=True)
        manifest = (await open_version(self.run, number)).manifest
        slices = await map_concurrently(read_slice, self.run.topology.shards)
        return ModelVersion(number, manifest, slices, self.run)

    async def read_parameters(
        self, number: int, slice_index: int, keeps_state: bool = False
    ) -> Buffer:
        """Return the parameters of one slice, as `Replica.load_slice` takes them."""
        version = await open_version(self.run, number)
        start = self._states.pop(slice_index, None)
        checkpoint = self.run.topology.get_checkpoint(number)
        if number == checkpoint:
            return await version.read_section(slice_index, PARAMETER_SECTION)
        if start is not None and not checkpoint <= start.version <= number:
            start = None
        model = self._get_model(self.run.topology.get_stage(number).base_round_index)
        merge = partial(self.run_blocking, model.merge_slice)
        state = await restore_slice(self.run, number, slice_index, merge, start)
        if not keeps_state:
            return state.parameters
        self._states[slice_index] = VersionedState(number, state)
        return bytes(state.parameters)

    async def run_blocking(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await asyncio.to_thread(function, *arguments)

    def create_model(self, base_round_index: int) -> Model:
        """Return the model of a training stage. Only a version between checkpoints needs it."""
        from scatterfit.service.runs.replicas import get_model_factory  # Loads the kernels.

        return get_model_factory(self.run.select_stage(base_round_index + 1))()


async def read_version(run: Run, number: int) -> ModelVersion:
    """Return a version that is known to be committed, or raise `VersionPrunedError`."""
    return await VersionReader(run).read_version(number)


def iterate_version_numbers(run: Run, first_version: int = 1) -> Iterator[int]:
    """Yield the versions up to the final one, including those of a restart in the meantime."""
    if not 1 <= first_version <= run.spec.round_count + 1:
        raise InvalidJobError(
            f"first_version must be from 1 to {run.spec.round_count + 1}, got {first_version}"
        )
    numbers = takewhile(lambda number: number <= run.spec.round_count, count(first_version))
    return (number for number in numbers if run.topology.has_version(number))


async def wait_for_version(
    launcher: WorkerLauncher,
    reader: VersionReader,
    number: int,
    read_platform_status: ReadStatus | None = None,
) -> ModelVersion:
    """Return a version as soon as it is committed.

    Raises `VersionPrunedError` if it is pruned, and `RunEndedError` if the run ends without it.
    """

    async def is_committed(_: Control) -> bool:
        return await reader.run.read_commit(number) is not None

    await _wait_until(launcher, reader.run, is_committed, read_platform_status)
    return await reader.read_version(number)


async def wait_for_success(
    launcher: WorkerLauncher, run: Run, version: int, read_platform_status: ReadStatus
) -> Evaluation | None:
    """Return the result once the control log has accepted it, or raise `RunEndedError`.

    Returns None as soon as `version` is known not to be the final one.
    """

    async def is_accepted(control: Control) -> bool:
        await run.read_commit(run.topology.result_round_index)
        return version < run.spec.round_count or has_succeeded(run, control)

    if version == run.spec.round_count:
        await _wait_until(launcher, run, is_accepted, read_platform_status)
    return await read_evaluation(run) if version == run.spec.round_count else None


async def _wait_until(
    launcher: WorkerLauncher,
    run: Run,
    condition: Callable[[Control], Awaitable[bool]],
    read_platform_status: ReadStatus | None,
) -> None:
    """Raise `RunEndedError` if the run stalls, fails or is cancelled before `condition` holds.

    Like the run, this outlasts a store outage within the stall timeout. Without a watchdog nobody
    records the stall of dead workers, which only `read_platform_status` then shows.
    """
    control = await find_latest_control(run)
    run.client.retry_timeout_seconds = control.limits.stall_timeout_seconds
    status_time = last_healthy_time = get_monotonic_time()
    while not await condition(control):
        control = await find_latest_control(run, control)
        status = None
        if control.state != "running":
            status = await read_status(run, launcher.get_wall_time())
        elif read_platform_status and get_monotonic_time() > status_time + STATUS_INTERVAL_SECONDS:
            status = await read_platform_status()
            status_time = get_monotonic_time()
            last_healthy_time = last_healthy_time if status.is_overdue else status_time
            if status_time > last_healthy_time + MAX_OVERDUE_SECONDS:
                status = replace(status, state="stalled")
        if status and status.state not in ("running", "succeeded") and not await condition(control):
            raise RunEndedError(
                f"run {status.run_id} is {status.state} at version {status.version}: "
                f"{status.reason}"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
