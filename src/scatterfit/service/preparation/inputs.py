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
from scatterfit.data.dataset import Dataset, skip_optional_staging
from scatterfit.data.features.columns import get_features
from scatterfit.data.files.listing import create_repetition_error
from scatterfit.data.files.local import LocalStorage
from scatterfit.data.inspection.files import SMALL_INPUT_SIZE, inspect_files
from scatterfit.data.row_order import FILE_ORDER, OrderRequest, RowOrder
from scatterfit.data.schema import HEADER_READ_SIZE, list_source_names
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
    return any(pattern.startswith(URL_PREFIX) for pattern in patterns)


async def inspect_inputs(
    job: Job, client: StoreClient | None, base: DataConfig | None = None
) -> Inputs:
    """Freeze the job's input. `client` may be None unless `has_store_input(job)`.

    The holdout gets the feature spec of the training input, which continues that of `base`.
    """

    async def select_files(patterns: str | tuple[str, ...]) -> dict[str, InputFile]:
        column_names = list_source_names(job.data, has_label=True)
        return _index_files(await list_input_files(list_patterns(patterns), client, column_names))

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
    _check_disjoint_files(train, holdout)
    train_samples: list[RowSample] = []
    holdout_samples: list[RowSample] = []
    order = OrderRequest(job.training.seed, list(holdout.values()))
    dataset = await inspect_selection(train, job.data, order, train_samples)
    inputs = Inputs(
        dataset,
        await inspect_selection(holdout, dataset.config, FILE_ORDER, holdout_samples)
        if holdout
        else None,
    )
    if inputs.train.is_exact:
        summary = inputs.train.summary
        check_label_counts(job.model, summary.row_count, summary.positive_rate, summary.mean_weight)
    if job.data.holdout_fraction is not None:
        holdout_samples = train_samples  # Both are drawn from the same rows.
    inputs = await asyncio.to_thread(_add_profiles, inputs, train_samples, holdout_samples)
    if job.data.holdout_fraction is not None:
        inputs = await asyncio.to_thread(_add_holdout_key, inputs, train_samples, base)
    if job.data.shuffle is None and inputs.train.order.is_mixed:
        _logger.warning("note: the training order is: %s", inputs.train.order.describe())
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


def _add_profiles(
    inputs: Inputs, train_samples: list["RowSample"], holdout_samples: list["RowSample"]
) -> Inputs:
    from scatterfit.data.inspection.profiling import add_profiles

    return replace(inputs, train=add_profiles(inputs.train, train_samples, holdout_samples))


def _add_holdout_key(inputs: Inputs, samples: list["RowSample"], base: DataConfig | None) -> Inputs:
    from scatterfit.data.holdout_split import choose_holdout_key

    config = inputs.train.config
    features = get_features(config)
    batches = [batch for sample in samples for batch in sample.batches]
    key = choose_holdout_key(features, batches, base.features if base else None)
    config = replace(config, features=replace(features, holdout_key=key))
    return replace(inputs, train=replace(inputs.train, config=config))


def _check_disjoint_files(train: dict[str, InputFile], holdout: dict[str, InputFile]) -> None:
    """The evaluation round finds copies of training rows in other files."""
    if names := [file.name for name, file in holdout.items() if name in train and file.size]:
        raise InvalidJobError(
            f"data.train also selects {len(names)} of the files of data.holdout, such as "
            f"{names[0]}, so the metrics would overstate the model; select each file only once, "
            "or use data.holdout_fraction"
        )
