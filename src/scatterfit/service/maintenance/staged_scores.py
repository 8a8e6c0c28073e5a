"""Reads and verifies the scores that wait in the store for their move to a local directory."""

from contextlib import suppress

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.core.output_paths import parse_output_url
from scatterfit.errors import InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.models.serving.part_checksums import is_part_intact
from scatterfit.protocol.inputs import read_input_range
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.output_owner import read_own_index
from scatterfit.protocol.run import Run
from scatterfit.protocol.scoring import (
    ROW_COUNT_KEY,
    SUCCESS_NAME,
    OutputIndex,
    ScoringSpec,
    list_foreign_names,
    list_output,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient

DOWNLOAD_CONCURRENCY = 8


async def verify_staged_output(run: Run) -> list[str]:
    """Return the problems of the parts that a finished run has yet to move to its directory.

    At a URL, which is the user's, the only problem is another run's part in this run's output.
    """
    scoring = run.spec.scoring
    if scoring is None or not await read_success(run):
        return []
    if parse_output_url(scoring.output):
        return await _list_foreign_parts(run, scoring)
    if await run.client.head(run.keys.delivery_marker):  # Anything that is left is garbage.
        return []
    if not await list_output(run.client, scoring.prefix):
        return []

    async def verify_part(name: str) -> str | None:
        try:
            await read_staged_part(run.client, scoring, name)
        except InvalidJobError as error:
            return str(error)
        return None

    try:
        index = await read_staged_index(run, scoring)
    except InvalidJobError as error:
        return [str(error)]
    problems = await map_concurrently(verify_part, index.files, DOWNLOAD_CONCURRENCY)
    return list(filter(None, problems))


async def _list_foreign_parts(run: Run, scoring: ScoringSpec) -> list[str]:
    if scoring.is_outside_copy:
        return []
    try:
        index = await read_own_index(run.client, scoring, run.spec.run_id)
        names = (
            list_foreign_names(await list_output(run.client, scoring.prefix), index)
            if index
            else []
        )
    except StoreUnavailableError:
        raise
    except StoreError:  # The bucket may be deleted, or belong to other credentials.
        return []
    return [
        f"{scoring.output} has {name}, which this run did not write: delete it"
        for name in names
        if name.startswith("part-")
    ]


async def read_staged_index(run: Run, scoring: ScoringSpec) -> OutputIndex:
    """The result of the run confirms what the index says."""
    content = await _read_staged_file(run.client, scoring, SUCCESS_NAME)
    row_count = (await read_evaluation(run)).profile[ROW_COUNT_KEY]
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        files = msgspec.json.decode(content, type=OutputIndex).files
        index = OutputIndex(run.spec.run_id, scoring.model_digest, sum(files.values()), files)
        if index.row_count == row_count and msgspec.json.encode(index) == bytes(content):
            return index
    raise _describe_corrupt_file(SUCCESS_NAME)


async def read_staged_part(client: StoreClient, scoring: ScoringSpec, name: str) -> Buffer:
    content = await _read_staged_file(client, scoring, name)
    if not is_part_intact(content):
        raise _describe_corrupt_file(name)
    return content


def _describe_corrupt_file(name: str) -> InvalidJobError:
    return InvalidJobError(f"the store's copy of {name} is corrupt: run `score` again")


async def _read_staged_file(client: StoreClient, scoring: ScoringSpec, name: str) -> Buffer:
    location = scoring.locate_file(name)
    if (info := await wait_briefly(lambda: client.head_confirmed(location))) is None:
        raise InvalidJobError(
            f"the store no longer has {name}: the scores were deleted, or already moved to a "
            "directory. To get them, run `score` again"
        )
    url = f"s3://{location.bucket}/{location.key}"
    file = InputFile(url, info.size, location.bucket, etag=info.etag)
    return await read_input_range(client, file, 0, file.size) if file.size else b""
