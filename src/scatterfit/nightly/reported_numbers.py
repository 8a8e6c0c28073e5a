"""The model numbers that the runs of a job report, which reveal a missing registry entry."""

from collections.abc import Iterable
from contextlib import suppress

import msgspec

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.keys import RUN_INDEX_PREFIX, KeyLayout
from scatterfit.protocol.records import read_record
from scatterfit.protocol.run import list_index_markers
from scatterfit.storage.client import StoreClient


class _Outcome(msgspec.Struct, frozen=True):
    """The part of a run's `Promotion` that names an entry."""

    model_number: int | None = None


async def list_indexed_run_ids(client: StoreClient, bucket: str) -> set[str]:
    markers = await list_index_markers(client, bucket)
    return {info.key.removeprefix(RUN_INDEX_PREFIX) for info in markers}


async def read_reported_runs(
    client: StoreClient, bucket: str, name: str, run_ids: Iterable[str]
) -> dict[int, str]:
    """Return the run of each number in the readable outcomes of the `run_ids` of job `name`."""

    async def read_number(run_id: str) -> int | None:
        keys = KeyLayout(run_id, [bucket])
        for location in (keys.promotion, keys.manual_promotion):
            with suppress(CorruptObjectError):
                outcome = await read_record(client, location, _Outcome)
                if outcome and outcome.model_number:
                    return outcome.model_number
        return None

    # A run id is the job's name, a date, a time and a random suffix.
    own_run_ids = sorted(run_id for run_id in run_ids if run_id.rsplit("-", 3)[0] == name)
    numbers = await map_concurrently(read_number, own_run_ids)
    return {number: id_ for number, id_ in zip(numbers, own_run_ids, strict=True) if number}
