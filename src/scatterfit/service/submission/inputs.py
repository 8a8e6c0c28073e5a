"""Lists, inspects and uploads the input files of a job."""

import asyncio
import os
from collections.abc import Iterable, Mapping
from functools import cache, partial
from itertools import chain, islice
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.config.job import Job, list_input_patterns, list_patterns, list_table_patterns
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile, TailSource
from scatterfit.core.label_counts import check_label_counts
from scatterfit.core.notes import log_note
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.sources.listing import create_repetition_error
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.data.times.selection import select_by_time
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.interface.family import get_row_options
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.inspection_cache import call_with_cache
from scatterfit.service.submission.listing import (
    URL_PREFIX,
    list_pattern_files,
)
from scatterfit.service.submission.lookups import (
    check_sampled_matches,
    describe_tables,
    open_tables,
)
from scatterfit.service.submission.selection import Selection, unite_ranges
from scatterfit.storage.client import StoreClient

if TYPE_CHECKING:
    from scatterfit.preparation.lookups.creation import InspectedTables
    from scatterfit.service.submission.joining import Labelling

HOLDOUT_EFFORT = 0.25
"""Without segments, the samples of the holdout give only its size and notes."""


_SelectedFiles = tuple[list[InputFile], list[InputFile]]


def has_store_input(job: Job) -> bool:
    patterns = list_input_patterns(job.data) + list_table_patterns(job.data)
    return any(pattern.startswith((URL_PREFIX, "iceberg://")) for pattern in patterns)


async def select_inputs(
    job: Job, client: StoreClient | None, incumbent_columns: Mapping[str, list[str]] | None = None
) -> Selection:
    """List the job's files. `client` may be None unless `has_store_input(job)`."""
    table_schemas: dict[str, bytes] = {}
    live_files: dict[str, LiveFile] = {}
    train_patterns = list_patterns(job.data.train)
    patterns = train_patterns + list_patterns(job.data.holdout)
    listings = iter(
        await list_pattern_files(list_input_patterns(job.data), client, table_schemas, live_files)
    )
    groups = list(islice(listings, len(patterns)))
    events = {}
    for name, table in job.data.events.items():
        event_groups = islice(listings, len(list_patterns(table.input)))
        events[name] = list(_index_files(list(chain.from_iterable(event_groups))).values())
    train = _index_files(list(chain.from_iterable(groups[: len(train_patterns)])))
    holdout = _index_files(list(chain.from_iterable(groups[len(train_patterns) :])))
    _check_disjoint_files(train, holdout)
    tables = await _list_tables(job.data, incumbent_columns or {}, client, table_schemas)
    config = replace(job.data, table_schemas=table_schemas)
    if config.time is not None:
        await asyncio.to_thread(wait_for_imports)
    with ThreadBridge() as bridge:
        source = ClientStorage(client, bridge)
        select_files = partial(select_by_time, config, groups, live_files, source)
        if config.time is None or live_files:  # The listing or the table's log has the times.
            files = await asyncio.to_thread(select_files)
        else:
            files = await asyncio.to_thread(
                call_with_cache, select_files, _SelectedFiles, chain(*groups), (config, groups)
            )
    listed_rows = unite_ranges(train.values(), chain(*files)) if config.row_id else []
    all_rows = list(train.values()) if events and (config.train_range or config.filter) else []
    return Selection(
        *files,
        table_schemas,
        listed_rows,
        events,
        all_rows=all_rows,
        tables=tables,
        incumbent_columns=dict(incumbent_columns or {}),
    )


async def _list_tables(
    config: DataConfig,
    further_names: Iterable[str],
    client: StoreClient | None,
    table_schemas: dict[str, bytes],
) -> dict[str, list[InputFile]]:
    """A lookup of an export has no input, and its caller supplies the table."""
    tables = {}
    for name in dict.fromkeys([*list_lookup_columns(config, has_label=True), *further_names]):
        if patterns := list_patterns(config.lookups[name].input):
            try:
                groups = await list_pattern_files(patterns, client, table_schemas, {})
                tables[name] = list(_index_files(list(chain.from_iterable(groups))).values())
            except (InvalidInputError, InvalidJobError) as error:
                raise type(error)(f"data.lookups.{name}: {error}") from None
    return tables


async def inspect_inputs(
    job: Job,
    client: StoreClient | None,
    base: DataConfig | None = None,
    selection: Selection | None = None,
) -> Inputs:
    """Freeze the job's input, which is listed now unless `selection` is given.

    The holdout gets the feature spec of the training input, which continues that of `base`.
    Without `base`, the settings that `job` leaves open are tuned.
    """
    selection = selection or await select_inputs(job, client)
    with ThreadBridge() as bridge:
        source = ClientStorage(client, bridge)
        inspect = partial(_inspect_with_tables, job, selection, source, base)
        row_files = (*selection[:2], selection.listed_rows, selection.all_rows)
        files = chain(*row_files, *selection.events.values(), *selection.tables.values())
        arguments = (job.data, job.model, job.training, get_row_options(job.model), selection, base)
        try:
            return await asyncio.to_thread(call_with_cache, inspect, Inputs, files, arguments)
        finally:
            source.clear_cache()


def _inspect_with_tables(
    job: Job, selection: Selection, storage: TailSource, base: DataConfig | None
) -> Inputs:
    if (tables := open_tables(job.data, selection, storage)) is None:
        return _inspect_selection(job, selection, storage, None, base)
    inherited_names = [field.name for field in get_features(base).fields] if base else []

    def inspect_rows() -> Inputs:
        tables.check_substitutes(inherited_names)
        return _inspect_selection(job, selection, storage, tables, base)

    return tables.call_with_scans(inspect_rows)


def _inspect_selection(
    job: Job,
    selection: Selection,
    storage: TailSource,
    tables: "InspectedTables | None",
    base: DataConfig | None,
    join_types: FeatureSpec | None = None,
) -> Inputs:
    """`join_types` are those of an earlier attempt, whose join has sampled other ones."""
    wait_for_imports()
    from scatterfit.data.expressions.shared_types import adopt_join_types
    from scatterfit.data.holdout.split import choose_holdout_key, choose_row_id_key
    from scatterfit.data.inspection.files import inspect_samples
    from scatterfit.data.inspection.partition_copies import has_partition_copies
    from scatterfit.data.inspection.profiling import add_profiles
    from scatterfit.data.inspection.row_ids import check_undeclared_ids
    from scatterfit.data.inspection.training_layout import describe_training_columns
    from scatterfit.data.sampling.sampler import Sampler
    from scatterfit.data.sampling.summary import add_open_rows
    from scatterfit.data.times.fit_times import request_times
    from scatterfit.service.submission.joining import Labelling, prepare_labels
    from scatterfit.service.submission.rate_models import add_rate_model
    from scatterfit.service.submission.tuning import TUNED_TYPES, tune_inputs

    options = get_row_options(job.model)
    config = replace(job.data, table_schemas=selection.table_schemas, path_templates={})
    holdout_files = selection.holdout
    may_tune = job.training.tune and job.model.type in TUNED_TYPES and not base
    source: TailSource = tables or storage
    labelling = Labelling(source)
    if config.row_id:
        join_config = replace(config, features=join_types or config.features)
        labelling = prepare_labels(join_config, selection, source, may_tune)
    has_delay = config.label_delay_seconds and config.label_columns
    if has_delay or (config.label_cutoff and not config.events):
        from scatterfit.data.times.label_cutoff import resolve_cutoff

        config, holdout_files = resolve_cutoff(config, *selection[:2], options, source)
    sampler = Sampler(selection.train, labelling.source)
    inspection = inspect_samples(sampler, config, options, job.training.seed, base)
    train, rows = inspection[:2]
    if labelling.join:
        indices = sorted(map(config.label_names.index, labelling.join.delayed_labels))
        train = replace(train, summary=add_open_rows(train.summary, inspection.samples, indices))
        features = get_features(train.config)
        if typed := adopt_join_types(features, get_features(labelling.join.rows.config)):
            train = replace(train, config=replace(train.config, features=typed))
        elif join_types is None:
            return _inspect_selection(job, selection, storage, tables, base, features)
        else:
            raise InvalidInputError(
                "two samples give the columns of data.filter, data.time or data.row_id different "
                "types; set data.column_types"
            )
    if tables:
        check_sampled_matches(tables, train, rows)
        # Substitutes for a table's rows can change what the filter keeps, and the weights.
        is_exact = labelling.is_exact and not tables.list_substituted_names()
        labelling = labelling._replace(is_exact=is_exact)
    if train.is_exact and labelling.is_exact:
        summary = train.summary
        check_label_counts(job.model, summary.row_count, summary.positive_rate, summary.mean_weight)
    if not config.row_id and (may_tune or config.holdout_fraction):
        check_undeclared_ids(train, rows, sampler)
    has_factors = job.model.type in ("fm", "deepfm")
    if has_factors and not (base or config.row_id) and has_partition_copies(train, sampler.source):
        train = replace(train, summary=replace(train.summary, has_partition_copies=True))
    if job.data.holdout_fraction:
        features = get_features(train.config)
        base_features = base.features if base else None
        row_count, has_counts = train.summary.row_count, config.weight_kind == "count"
        if config.row_id is None:
            key = choose_holdout_key(features, [rows], base_features, row_count, has_counts)
        else:
            key = choose_row_id_key(features, rows, base_features, has_counts)
        train = replace(
            train, config=replace(train.config, features=replace(features, holdout_key=key))
        )
    holdout = None
    holdout_rows = rows if job.data.holdout_fraction else None
    if holdout_files:
        holdout, holdout_rows = _inspect_holdout(holdout_files, train, labelling, source)
        train = replace(train, has_row_keys=holdout.has_row_keys)
    if job.data.shuffle is None and train.order.is_mixed:
        log_note(f"the training order is: {train.order.describe()}")
    if train.order.shuffles_blocks and not train.order.file_periods:
        train = replace(train, summary=replace(train.summary, is_shuffled=True))
    train = replace(train, summary=replace(train.summary, has_gate=job.registry is not None))
    train = add_rate_model(job, train, inspection, labelling)
    inputs = Inputs(add_profiles(train, rows, holdout_rows, base), holdout)
    if config.serving_values:
        from scatterfit.models.serving.serving_values import check_trained_serving_values

        batches = [sample.rows for sample in inspection.samples if sample.rows.row_count]
        check_trained_serving_values(inputs.train.config, options, batches, base)
    if may_tune and labelling.has_real_labels:
        inputs = tune_inputs(job, inputs, inspection)
    inputs = replace(inputs, join=labelling.join, estimated_cutoffs=dict(labelling.cutoffs))
    if tables:
        inputs = replace(inputs, lookups=describe_tables(tables, inputs.train, source))
    train = replace(inputs.train, is_exact=train.is_exact and labelling.is_exact)
    train = request_times(train, inputs.holdout, sampler.source)
    return replace(inputs, train=describe_training_columns(train, source))


def _inspect_holdout(
    files: list[InputFile], train: Dataset, labelling: "Labelling", source: FileSource
) -> tuple[Dataset, RowBatch]:
    """The samples of a joined holdout lack its labels, and have its duplicates and open rows."""
    from scatterfit.data.inspection.files import inspect_files
    from scatterfit.service.submission.joining import has_columns

    config = train.config
    has_row_keys = False
    if config.row_id and not labelling.has_joined_holdout:
        has_row_keys = has_columns(files, [config.row_id], config, source)
        config = replace(config, events={}, row_id=config.row_id if has_row_keys else None)
    if config.lookups and not config.holdout_range:
        config = replace(config, is_holdout=True)
    effort = 1 if config.segments else HOLDOUT_EFFORT
    holdout, rows = inspect_files(files, config, source, train.options, effort=effort)
    # How the holdout is divided does not affect the model, and ranges download less.
    return replace(
        holdout,
        is_resident=holdout.is_resident and train.is_exact,
        is_exact=holdout.is_exact and not labelling.has_joined_holdout,
        has_row_keys=has_row_keys,
    ), rows


def _index_files(files: list[InputFile]) -> dict[str, InputFile]:
    """Return `files` by their URL or by their path without symbolic links, which must be unique."""
    selection: dict[str, InputFile] = {}
    resolve_path = cache(os.path.realpath)
    for file in files:
        name = file.name
        if not file.bucket:
            parent, base_name = os.path.split(file.path)
            name = f"{resolve_path(parent).rstrip('/')}/{base_name}"
            name = resolve_path(name) if os.path.islink(name) else name  # noqa: PTH114 (faster)
        if name in selection:
            raise create_repetition_error(selection[name].name, file.name)
        selection[name] = file
    return selection


def _check_disjoint_files(train: dict[str, InputFile], holdout: dict[str, InputFile]) -> None:
    """The evaluation round finds copies of training rows in other files."""
    if names := [file.name for name, file in holdout.items() if name in train and file.size]:
        raise InvalidJobError(
            f"data.train also selects {len(names)} of the files of data.holdout, such as "
            f"{names[0]}, so the metrics would overstate the model; select each file only once, "
            "or use data.holdout_fraction"
        )
