"""Reads all manifests of a run, for its log and its report."""

from typing import NamedTuple

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.run import Run


class StoredManifests(NamedTuple):
    manifests: list[Manifest]
    """The readable manifests, ordered by round."""
    errors: list[tuple[float, str]]
    """For each manifest with no intact copy, the time of the one before it and the error."""


async def read_manifests(run: Run) -> StoredManifests:
    """Return the manifests up to the latest commit that `run` has seen."""

    async def read_manifest(round_index: int) -> Manifest | str:
        try:
            return (await run.get_commit(round_index)).manifest
        except CorruptObjectError as error:
            return str(error)

    stored = StoredManifests([], [])
    time = run.spec.submit_time
    round_indices = run.topology.list_rounds(run.get_open_round_index())
    for result in await map_concurrently(read_manifest, round_indices):
        if isinstance(result, str):
            stored.errors.append((time, result))
        else:
            stored.manifests.append(result)
            time = result.commit_time
    return stored
