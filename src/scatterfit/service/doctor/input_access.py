"""Checks that the logs and catalogs of a job can be listed and read."""

import asyncio
from collections.abc import Sequence

from scatterfit.config.job import CATALOG_URL
from scatterfit.core.concurrency import gather
from scatterfit.core.input_files import InputFile
from scatterfit.errors import ScatterfitError, StoreError
from scatterfit.service.doctor.results import Check
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

LISTING_TIMEOUT_SECONDS = 6
CLIENT_LISTING_TIMEOUT_SECONDS = 60
"""No lifetime limits the client, and without its listing the function's access stays unchecked."""
READ_TIMEOUT_SECONDS = 3
MAX_PATTERN_COUNT = 8
"""Of each input. A date range expands to one pattern a day."""
ACCESS_REMEDY = (
    "add the location to `scatterfit deploy --logs`, and its KMS key to `--kms-key`; a bucket of "
    "another account must also allow the function's role in its policy"
)


async def list_sample_files(
    client: StoreClient, pattern: str, is_function: bool
) -> tuple[Check, list[InputFile]]:
    """List `pattern`, and return the result with its first and last file in the store."""
    timeout = LISTING_TIMEOUT_SECONDS if is_function else CLIENT_LISTING_TIMEOUT_SECONDS
    try:
        async with asyncio.timeout(timeout):
            files = await list_input_files([pattern], client)
    except TimeoutError:
        detail = f"{pattern} was not listed within {timeout} s"
        return Check("listing", "warning", detail, "check a narrower path with --set"), []
    except ScatterfitError as error:
        return _explain_listing_error(pattern, error, is_function), []
    sample = [file for file in files if file.bucket and file.size]
    check = Check("listing", "ok", f"{pattern} has {len(files):,} files")
    return check, sample[:1] + sample[1:][-1:]


def _explain_listing_error(pattern: str, error: ScatterfitError, is_function: bool) -> Check:
    cause = error.__context__
    if not is_function:
        remedy = "correct the job's path, or this machine's credentials or installation"
    elif isinstance(cause, ImportError):
        remedy = "add that extra to `docker build --build-arg EXTRAS=...`, and deploy the image"
    elif isinstance(cause, StoreError) or isinstance(error, StoreError):
        remedy = ACCESS_REMEDY
    elif CATALOG_URL.match(pattern):
        remedy = "add the catalog's settings to the image, and pass the job to `scatterfit deploy`"
    else:  # The logs of a schedule's date may still arrive.
        return Check("listing", "warning", str(error), "check a date that has logs with --date")
    return Check("listing", "failed", str(error), remedy)


async def check_reads(client: StoreClient, files: Sequence[InputFile]) -> Check:
    """Read the first byte of each file, which also needs its encryption key."""

    async def read_first_byte(file: InputFile) -> str | None:
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                data = await client.get(Location(file.bucket, file.path), range(1))
        except (ScatterfitError, TimeoutError) as error:
            return f"{file.name}: {str(error) or client.get_retried_error() or 'no response'}"
        return f"{file.name} does not exist" if data is None else None

    for message in filter(None, await gather(map(read_first_byte, files))):
        return Check("logs", "failed", f"the function cannot read {message}", ACCESS_REMEDY)
    return Check("logs", "ok", f"the function has read from {len(files)} files")
