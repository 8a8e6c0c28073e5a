"""Lists, inspects and uploads the input files of a job."""

import asyncio
import logging
import os
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, list_patterns
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge, map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.core.label_counts import check_label_counts
from scatterfit.data.dataset import Dataset, describe_large_holdout, skip_optional_staging
from scatterfit.data.files.listing import create_repetition_error
from scatterfit.data.files.local import LocalStorage
from scatterfit.data.inspection.files import SMALL_INPUT_SIZE, inspect_files
from scatterfit.data.row_order import FILE_ORDER, OrderRequest, RowOrder
from scatterfit.data.schema import HEADER_READ_SIZE
from scatterfit.errors import (
    InvalidJobError,
)
from scatterfit.models.family import get_row_options
from scatterfit.protocol.inputs import Inputs, StoreFileSource, read_input_range
from scatterfit.service.preparation.listing import LISTING_CONCURRENCY, URL_PREFIX, list_input_files
from scatterfit.storage.client import StoreClient

if TYPE_CHECKING:
    from scatterfit.data.inspection.copies import RowSample

_logger = logging.getLogger(__name__)


class ClientStorage(LocalStorage):
    """Reads local files and objects from threads, and keeps staged parts on disk."""

    def __init__(
        self, client: StoreClient | None, bridge: ThreadBridge, part_directory: str = ""
    ) -> None:
        super().__init__(part_directory)
        self._client = client
        self._store_source = StoreFileSource(client, bridge) if client else None
        self._headers: dict[str, bytes] = {}

    async def prefetch_headers(self, files: list[InputFile]) -> None:
        """Read the start of each file. From threads, each read would take several times the CPU."""

        async def read_header(file: InputFile) -> None:
            end = min(file.size, HEADER_READ_SIZE)
            if self._client is None or not file.bucket:
                header = self.read_file(file, 0, end)
            else:
                header = await read_input_range(self._client, file, 0, end)
            self._headers[file.name] = bytes(header)

        await map_concurrently(read_header, (f for f in files if f.size), LISTING_CONCURRENCY)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        # A header is served once, so that a repeated read of a malformed one is a new download.
        if end <= len(header := self._headers.pop(file.name, b"")):
            return header[start:end]
        if self._store_source is None or not file.bucket:
            return super().read_file(file, start, end)
        return self._store_source.read_file(file, start, end)


def has_store_input(job: Job) -> bool:
    patterns = list_patterns(job.data.train) + list_patterns(job.data.holdout)
    return any(pattern.startswith((URL_PREFIX, "iceberg://")) for pattern in patterns)


async def inspect_inputs(
    job: Job, client: StoreClient | None, base: DataConfig | None = None
) -> Inputs:
    """Freeze the job's input. `client` may be None unless `has_store_input(job)`.

    The holdout gets the feature spec of the training input, which continues that of `base`.
    """

    table_schemas: dict[str, bytes] = {}

    async def select_files(patterns: str | tuple[str, ...]) -> dict[str, InputFile]:
        return _index_files(await list_input_files(list_patterns(patterns), client, table_schemas))

    async def inspect_selection(
        selection: dict[str, InputFile],
        config: DataConfig,
        order: RowOrder | OrderRequest,
        samples: list["RowSample"],
    ) -> Dataset:
        files = list(selection.values())
        with ThreadBridge() as bridge:
            storage = ClientStorage(client, bridge)
            options = get_row_options(job.model)
            if sum(file.size for file in files) > SMALL_INPUT_SIZE:
                await storage.prefetch_headers(files)
            return await asyncio.to_thread(
                inspect_files, files, config, storage, options, order, samples.extend, base
            )

    train, holdout = await select_files(job.data.train), await select_files(job.data.holdout)
    train_samples: list[RowSample] = []
    holdout_samples: list[RowSample] = []
    order = OrderRequest(job.training.seed, list(holdout.values()))
    config = replace(job.data, table_schemas=table_schemas)
    dataset = await inspect_selection(train, config, order, train_samples)
    inputs = Inputs(
        dataset,
        await inspect_selection(holdout, dataset.config, FILE_ORDER, holdout_samples)
        if holdout
        else None,
    )
    if inputs.train.is_exact:
        summary = inputs.train.summary
        check_label_counts(job.model, summary.row_count, summary.positive_rate, summary.mean_weight)
    copy_names = await _find_copies(inputs, train_samples, holdout_samples, client)
    _check_holdout(
        job,
        [
            file
            for name, file in holdout.items()
            if (name in train and file.size) or file.name in copy_names
        ],
    )
    if job.data.holdout_fraction is not None:
        holdout_samples = train_samples  # Both are drawn from the same rows.
    inputs = await asyncio.to_thread(_add_profiles, inputs, train_samples, holdout_samples)
    if job.data.shuffle is None and inputs.train.order.is_mixed:
        _logger.warning("note: the training order is: %s", inputs.train.order.describe())
    if job.data.holdout_fraction is not None:
        if not inputs.train.is_exact:
            return replace(inputs, holdout=describe_large_holdout(inputs.train))
        config = replace(inputs.train.config, is_holdout=True)
        return replace(inputs, holdout=await inspect_selection(train, config, FILE_ORDER, []))
    if inputs.holdout is None or inputs.train.needs_staging:
        return inputs
    # How the holdout is split does not affect the model, and staging would delay round 1.
    return replace(inputs, holdout=skip_optional_staging(inputs.holdout))


def _index_files(files: list[InputFile]) -> dict[str, InputFile]:
    """Return `files` by their URL or by their path without symbolic links, which must be unique."""
    selection: dict[str, InputFile] = {}
    for file in files:
        name = file.name if file.bucket else os.path.realpath(file.path)
        if name in selection:
            raise create_repetition_error(selection[name].name, file.name)
        selection[name] = file
    return selection


async def _find_copies(
    inputs: Inputs,
    train_samples: list["RowSample"],
    holdout_samples: list["RowSample"],
    client: StoreClient | None,
) -> set[str]:
    """Return the names of the holdout files that are copies of training rows."""
    from scatterfit.data.inspection.copies import find_copied_bytes, find_copied_rows

    if inputs.holdout is None:
        return set()
    names = await asyncio.to_thread(find_copied_rows, train_samples, holdout_samples)
    if not (inputs.train.is_exact and inputs.holdout.is_exact):
        with ThreadBridge() as bridge:
            storage = ClientStorage(client, bridge)
            names |= await asyncio.to_thread(
                find_copied_bytes, inputs.train, inputs.holdout, storage
            )
    return names


def _add_profiles(
    inputs: Inputs, train_samples: list["RowSample"], holdout_samples: list["RowSample"]
) -> Inputs:
    from scatterfit.data.inspection.profiling import add_profiles

    return replace(inputs, train=add_profiles(inputs.train, train_samples, holdout_samples))


def _check_holdout(job: Job, shared_files: list[InputFile]) -> None:
    """Note holdout files that are also trained on, or refuse them if a gate relies on them."""
    if not shared_files:
        return
    message = (
        f"data.train also selects {len(shared_files)} of the files of data.holdout, or copies of "
        f"their rows, such as {shared_files[0].name}, so the metrics overstate the model"
    )
    if job.registry is not None:
        raise InvalidJobError(f"{message}, and the gate of [registry] cannot rely on them")
    _logger.warning("note: %s", message)
