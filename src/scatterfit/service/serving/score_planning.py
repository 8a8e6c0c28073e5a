"""Samples the input of a scoring run, and chooses its workers, shards and parts."""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, PlannedJob, ResolvedJob, assign_workers
from scatterfit.config.model import MAX_SHARD_COUNT, ResolvedTraining
from scatterfit.config.section import extend_section
from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.data.formats.interface import Layout, RowRequest
from scatterfit.data.reader import RangeReader
from scatterfit.data.schema import list_job_steps, list_lookup_columns
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.interface.family import get_row_options, load_family
from scatterfit.models.serving.export import ModelDescription
from scatterfit.models.serving.lookup_tables import read_listed_table
from scatterfit.models.serving.score_parts import create_schema, list_kept_batches, measure_row_size
from scatterfit.models.serving.serving_input import ListedFiles
from scatterfit.models.serving.streamed_table import KEY_SIZE, get_subset_dtype
from scatterfit.planner.choice import MEMORY_STEPS_MB
from scatterfit.planner.environment import Environment
from scatterfit.preparation.lookups.loading import TableSizeError
from scatterfit.preparation.lookups.reading import create_table_config
from scatterfit.preparation.lookups.sources import add_tables
from scatterfit.preparation.lookups.spec import LookupInput
from scatterfit.service.serving.added_types import add_expression_types
from scatterfit.service.serving.kept_instants import mark_instants
from scatterfit.service.serving.store_access import StoredExport

SAMPLED_FILE_COUNT = 8
SAMPLE_ROW_COUNT = 1000
PART_SIZE = 48 << 20
"""Before compression."""
MAX_DEFAULT_WORKER_COUNT = 300
TASK_SECONDS = 20.0
"""The work that a failure loses. Each task also costs about three writes."""
DEADLINE_FRACTION = 0.4
"""The estimates below are rough, so the plan aims at this part of `limits.deadline_seconds`."""
START_SECONDS = 6.0
"""What a further worker costs besides its download of the export, in seconds of a worker."""
FOLLOWING_COST = 0.5
"""Of the requests that watch a run for a second, in the same unit."""
PARSED_BYTES_PER_SECOND = 200e6
BASE_MEMORY_MB = 560
"""The libraries, the downloads, the smallest prefetch buffer and one part."""
EXPRESSION_MEMORY_MB = 150
PYTORCH_MEMORY_MB = 800
TABLE_MEMORY_RATIO = 2.5
"""The peak while a lookup table is read and sorted, relative to its size afterwards."""
MAX_TABLE_SIZE = 4 << 30
TABLE_BYTES_PER_SECOND = 150e6
STREAMING_MEMORY_MB = 400
"""Besides a block of a `StreamedTable`: the shards in transit, and the block's last batch."""
MIN_BLOCK_SIZE = 128 << 20
DISTINCT_FRACTION = 0.1
"""Of a block's hashes, those with a hash bucket of their own. A higher one costs further blocks."""


class ScoringPlan(NamedTuple):
    job: PlannedJob
    """With the export's tables and its workers."""
    shard_offsets: tuple[int, ...]
    max_block_size: int
    """See `ScoringSpec` for both."""


class InputSample(NamedTuple):
    dataset: Dataset
    schema: bytes
    part_row_count: int
    tables: dict[str, LookupInput]


def sample_input(
    description: ModelDescription,
    config: DataConfig,
    listed: ListedFiles,
    listed_tables: Mapping[str, ListedFiles],
) -> InputSample:
    """Read the first rows of a few files, which refuses most unusable inputs before the run."""
    files = tuple(file for file in listed.files if file.size)
    if not files:
        raise InvalidInputError(f"{describe_files(listed.files)}: the input is empty (no rows)")
    table_schemas = dict(listed.table_schemas)
    for table in listed_tables.values():
        table_schemas |= table.table_schemas
    config = replace(config, table_schemas=table_schemas)
    loaded = {name: _load_table(config, name, table) for name, table in listed_tables.items()}
    config = add_expression_types(config, get_features(config).kept_names, files, listed.source)
    columns = get_columns(config, get_row_options(description.model))
    request = RowRequest(config, columns, True, reads_heads=True)
    request = add_tables(request, {name: rows for name, (_, rows) in loaded.items()})
    reader = RangeReader(files, request, listed.source)

    def sample_file(index: int) -> tuple[int, Layout, RowBatch]:
        cursor = reader.open_cursor(FileRange(index, 0, 0))
        layout = cursor.describe_layout()
        end = min(files[index].size, math.ceil(SAMPLE_ROW_COUNT * layout.row_size))
        batches = (batch for batch in cursor.read_rows(0, end) if batch.row_count)
        return files[index].size, layout, next(batches, create_empty_batch(columns))

    count = SAMPLED_FILE_COUNT
    indices = sorted({step * (len(files) - 1) // (count - 1) for step in range(count)})
    sizes, layouts, batches = zip(*map_ahead(sample_file, indices), strict=True)
    list(ShiftDetector(columns.features).observe_batches(batches))
    layout = layouts[sizes.index(max(sizes))].copy_memory_sizes(layouts)
    row_count = round(sum(file.size for file in files) / layout.row_size)
    dataset = Dataset(
        files=files,
        config=config,
        options=columns.options,
        summary=replace(description.summary, row_count=row_count),
        is_exact=False,
        layout=replace(layout, unit_offsets=()),
    )
    kept = [
        mark_instants(part, files[index], listed.source)
        for index, batch in zip(indices, batches, strict=True)
        for part in list_kept_batches(batch)
    ]
    schema = create_schema(description, get_features(config).kept_names, kept)
    row_size = measure_row_size(schema, kept) + 8 * len(config.label_names)
    tables = {name: table for name, (table, _) in loaded.items()}
    return InputSample(
        dataset, schema.serialize().to_pybytes(), math.ceil(PART_SIZE / row_size), tables
    )


def _load_table(
    config: DataConfig, name: str, listed: ListedFiles
) -> tuple[LookupInput, LookupRows]:
    """Read a table as each worker will, which refuses an unusable one before the run."""
    column_names = list_lookup_columns(config, has_label=False)[name]
    try:
        rows = read_listed_table(config, name, column_names, listed, max_size=MAX_TABLE_SIZE)
    except TableSizeError:
        raise InvalidInputError(
            f"data.lookups.{name}: each worker of score holds the table, but its columns "
            f"{column_names} exceed the limit of {MAX_TABLE_SIZE >> 20:,} MB; select the table's "
            "rows that the input needs, or use predict on a machine with enough memory"
        ) from None
    table = LookupInput(
        files=tuple(listed.files),
        config=create_table_config(config, name, column_names),
        requires_times=False,
        column_names=tuple(column_names),
        decoded_size=rows.size,
        time_kind=rows.time_kind,
    )
    return table, rows


def plan_scoring(
    job: Job, export: StoredExport, sample: InputSample, environment: Environment
) -> ScoringPlan:
    """For no deadline does a worker spend more than half of its time on its start."""
    description = export.description
    dataset = sample.dataset
    table_size = sum(table.decoded_size for table in sample.tables.values())
    training = extend_section(description.training, ResolvedTraining, shard_count=1, round_count=1)
    rows_size = _estimate_rows_size(description, sample)
    memory_mb, block_size = _choose_memory(job, export, dataset, table_size, rows_size, environment)
    row_seconds = _estimate_seconds(description, training, dataset, memory_mb, environment)
    model_size = sum(file.size for file in export.files)
    load_size = model_size * (not block_size) + sum(table.size for table in sample.tables.values())
    # Each task of a streamed table downloads it at least once, so it should fill one block.
    block_count = math.ceil(rows_size / block_size) if block_size else 0
    download_seconds = model_size / environment.bytes_per_second
    seconds = row_seconds + block_count * download_seconds
    load_seconds = load_size / environment.bytes_per_second + table_size / TABLE_BYTES_PER_SECOND
    cheapest_count = math.sqrt(FOLLOWING_COST * seconds / (START_SECONDS + load_seconds))
    timely_count = seconds / max(DEADLINE_FRACTION * job.limits.deadline_seconds - load_seconds, 1)
    timely_count = min(timely_count, seconds / (START_SECONDS + load_seconds))
    max_count = min(MAX_DEFAULT_WORKER_COUNT, max(1, environment.machine_memory_mb / memory_mb))
    max_count = min(max_count, block_count or math.inf)
    count = job.workers.count or int(min(math.ceil(max(cheapest_count, timely_count)), max_count))
    task_seconds = min(TASK_SECONDS, job.workers.lifetime_seconds / 8)
    task_count = seconds / task_seconds
    if block_count:
        task_count = max(block_count, row_seconds / _get_row_seconds(job, download_seconds))
    shard_count = min(count * math.ceil(task_count / count), MAX_SHARD_COUNT)
    offsets = divide_files(dataset.files, shard_count)
    training = replace(training, shard_count=len(offsets) - 1, tuned=None)
    data = replace(dataset.config, train=job.data.train)
    resolved = extend_section(
        job, ResolvedJob, data=data, model=description.model, training=training
    )
    planned = assign_workers(resolved, min(count, training.shard_count), memory_mb)
    return ScoringPlan(planned, offsets, block_size)


def _estimate_seconds(
    description: ModelDescription,
    training: ResolvedTraining,
    dataset: Dataset,
    memory_mb: int,
    environment: Environment,
) -> float:
    """Return the time in which one worker would score all rows."""
    model = description.model
    profile = load_family(model).profile_model(model, training, description.summary)
    read_size = dataset.size * dataset.layout.read_fraction
    cpu_seconds = read_size * dataset.layout.expansion / PARSED_BYTES_PER_SECOND
    cpu_seconds += dataset.summary.row_count * profile.evaluation_seconds_per_row
    cpu_seconds *= environment.cpu_time_factor * max(1, MEMORY_MB_PER_VCPU / memory_mb)
    return max(cpu_seconds, read_size / environment.bytes_per_second)


def divide_files(files: Sequence[InputFile], shard_count: int) -> tuple[int, ...]:
    """Return the bounds of at most `shard_count` shards. One near the end of a file moves there."""
    ends = list(accumulate((file.size for file in files), initial=0))
    size = ends[-1]

    def align_offset(offset: int) -> int:
        index = bisect_left(ends, offset, lo=1)
        end = min(ends[index - 1 : index + 1], key=lambda end: abs(end - offset))
        return end if 4 * shard_count * abs(end - offset) < size else offset

    offsets = {align_offset(size * index // shard_count) for index in range(shard_count + 1)}
    return tuple(sorted(offsets))


def _get_row_seconds(job: Job, download_seconds: float) -> float:
    """Return how long a task of a streamed table may spend on its rows.

    A task must end within one invocation, also if its rows turn out to need a second block.
    """
    lifetime_seconds = job.workers.lifetime_seconds
    if 3 * download_seconds > lifetime_seconds:
        raise InvalidJobError(
            f"the export does not fit in a worker, so each task downloads it in about "
            f"{download_seconds:.0f} s; workers.lifetime_seconds is {lifetime_seconds:g}, but must "
            "be at least three times that"
        )
    return lifetime_seconds / 8


def _estimate_rows_size(description: ModelDescription, sample: InputSample) -> float:
    """Return the bytes of all rows and their hash buckets in the blocks of a `StreamedTable`."""
    if not (shards := description.table_shards):
        return 0
    summary = sample.dataset.summary
    hash_count = (summary.field_count + summary.mean_list_value_count) * len(
        description.data.label_names
    )
    bucket_size = KEY_SIZE + shards[0].column_count * get_subset_dtype(shards).itemsize
    row_size = sample.dataset.parsed_row_size + PART_SIZE / sample.part_row_count
    return max(summary.row_count, 1) * (row_size + DISTINCT_FRACTION * hash_count * bucket_size)


def _choose_memory(
    job: Job,
    export: StoredExport,
    dataset: Dataset,
    table_size: int,
    rows_size: float,
    environment: Environment,
) -> tuple[int, int]:
    """Return `workers.memory_mb` and `ScoringSpec.max_block_size`.

    Each worker holds lookup tables of `table_size` bytes, and the whole export if that fits.
    """
    size = dataset.layout.decoded_size + TABLE_MEMORY_RATIO * table_size
    base_mb = BASE_MEMORY_MB + size / 2**20
    base_mb += EXPRESSION_MEMORY_MB * bool(list_job_steps(dataset.config, has_label=False))
    base_mb += PYTORCH_MEMORY_MB * (not load_family(export.description.model).has_fast_import)
    sizes = sorted(environment.memory_sizes_mb) or MEMORY_STEPS_MB

    def select_size(min_mb: float) -> int:
        return job.workers.memory_mb or next((mb for mb in sizes if mb >= min_mb), sizes[-1])

    model_mb = sum(file.size for file in export.files) / 2**20
    required_mb = math.ceil(base_mb + model_mb)
    if (memory_mb := select_size(required_mb)) >= required_mb - BASE_MEMORY_MB / 3:
        return memory_mb, 0
    content = f"the export of {model_mb:,.0f} MB"
    if shards := export.description.table_shards:
        index_size = sum(shard.row_count for shard in shards) / 4
        base_mb += STREAMING_MEMORY_MB + (export.files[0].size + index_size) / 2**20
        memory_mb = select_size(base_mb + max(rows_size, MIN_BLOCK_SIZE) / 2**20)
        if (block_size := int((memory_mb - base_mb) * 2**20)) >= MIN_BLOCK_SIZE:
            return memory_mb, block_size
        if (streamed_mb := math.ceil(base_mb + MIN_BLOCK_SIZE / 2**20)) < required_mb:
            content, required_mb = "a part of the export", streamed_mb
    tables = f" and tables of {table_size / 2**20:,.0f} MB" if table_size else ""
    raise InvalidJobError(
        f"each worker holds {content}{tables}, so it needs about {required_mb} MB, but "
        f"workers.memory_mb is {memory_mb}"
    )
