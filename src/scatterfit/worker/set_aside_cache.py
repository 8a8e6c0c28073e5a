"""The set-aside rows that a worker keeps for the evaluation round."""

from collections import defaultdict

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.worker.prefetch import RowKey


class SetAsideCache:
    """Holds encoded payloads by shard index and round index."""

    def __init__(self) -> None:
        self.upload_times: dict[int, float] = {}
        """The monotonic time of each shard's last `take_unstored`."""
        self._payloads: dict[int, dict[int, Buffer]] = defaultdict(dict)
        self._unstored: dict[int, dict[int, Buffer]] = defaultdict(dict)

    def add_payload(self, key: RowKey, payload: Buffer) -> None:
        for payloads in (self._payloads, self._unstored):
            payloads[key.shard_index][key.round_index] = payload

    def get_payloads(self, shard_index: int) -> dict[int, Buffer]:
        return dict(self._payloads[shard_index])

    def take_unstored(self, shard_index: int) -> dict[int, Buffer]:
        """Return the payloads that were added since the last call, for the caller to upload."""
        self.upload_times[shard_index] = get_monotonic_time()
        return self._unstored.pop(shard_index)

    def clear(self) -> None:
        self._payloads.clear()
        self._unstored.clear()
