"""What a worker needs from its environment. A simulation supplies the same on a virtual clock."""

from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from random import Random
from typing import Protocol, TypeVar

from scatterfit.core.model import Model
from scatterfit.core.rows import RowBatch
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.storage.interface import Store

Item = TypeVar("Item")
Result = TypeVar("Result")


class RowSource(Protocol):
    """The input rows of a run."""

    @property
    def downloaded_bytes(self) -> int: ...

    def iterate_batches(self, round_index: int, shard_index: int) -> AsyncIterator[RowBatch]:
        """Yield the rows that the stage of a round reads for a shard."""


class Runtime(WorkerLauncher, Protocol):
    """The environment of one invocation."""

    store: Store
    buckets: Sequence[str]
    random: Random

    def get_remaining_seconds(self) -> float:
        """Return the time until the platform kills the invocation."""

    def get_peak_memory_mb(self) -> float: ...

    def read_environment_id(self) -> str:
        """Return an id of the execution environment that outlasts the end of its process."""

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of all threads since an arbitrary origin."""

    def is_waiting_for_cpu(self) -> bool:
        """Return whether another thread is runnable, and none has read the disk since last time."""

    def free_unreachable_objects(self) -> None:
        """Run Python's cycle collector, whose own schedule ignores the size of buffers."""

    async def load_model(self, run: Run, stage: Stage) -> Model:
        """Load the kernels, and return the model that `stage` trains or evaluates."""

    async def open_rows(self, run: Run) -> RowSource:
        """Return the rows of `run`. Its reads may wait for `load_model`, which must be started."""

    async def time_host(self, duration_seconds: float) -> float:
        """Compute for `duration_seconds`, and return the time that a fixed piece of work takes."""

    async def run_blocking(self, function: Callable[[], Result]) -> Result:
        """Run CPU work without blocking the event loop."""

    async def run_serially(self, function: Callable[[], Result]) -> Result:
        """Like `run_blocking`, but only after all earlier serial calls, even cancelled ones."""

    async def run_on_rows(
        self, function: Callable[[Iterable[Item]], Result], batches: AsyncIterator[Item]
    ) -> Result:
        """Like `run_serially`, for a function that consumes `batches`."""
