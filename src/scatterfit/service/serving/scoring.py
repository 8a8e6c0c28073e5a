"""Submits a run whose only stage scores files with an export."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.config.job import Job, convert_table
from scatterfit.config.overrides import Overrides, apply_overrides
from scatterfit.config.platform import check_function_exists
from scatterfit.core.concurrency import ThreadBridge, run_coroutine
from scatterfit.core.grid import MAX_ONE_LEVEL_SHARD_COUNT
from scatterfit.core.output_paths import OutputPath, parse_output_url
from scatterfit.core.versions import KERNEL_VERSION, LAYOUT_VERSION
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import list_lookup_columns
from scatterfit.errors import InvalidJobError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.models.serving.export import check_trust
from scatterfit.models.serving.lookup_tables import LookupPaths, check_lookup_names
from scatterfit.models.serving.serving_input import (
    PathLike,
    apply_quoting,
    prepare_config,
    resolve_patterns,
)
from scatterfit.planner.choice import list_larger_memory_sizes
from scatterfit.platforms.selection import PlatformSource
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.scoring import ScoringSpec
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import StageKind, StageSpec
from scatterfit.service.api.finishing import finish_run
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.runs.follow import ProgressCallback
from scatterfit.service.runs.liveness import find_dead_launch
from scatterfit.service.runs.score_output import acquire_output, check_output, locate_parts
from scatterfit.service.serving.score_planning import InputSample, plan_scoring, sample_input
from scatterfit.service.serving.store_access import StoreAccess, StoredExport
from scatterfit.service.status import RunResult, add_total_seconds
from scatterfit.service.submission.compilation import fill_kernel_cache
from scatterfit.service.submission.start import create_run_id, start_run
from scatterfit.service.submission.uploads import upload_inputs

SETTABLE_KEYS = ("name", "workers", "limits", "emulator", "store", "function")


def score(
    model: PathLike,
    source: PathLike | Sequence[PathLike],
    output_directory: OutputPath,
    *,
    keep_columns: Sequence[str] = (),
    lookups: LookupPaths | None = None,
    overrides: Overrides | None = None,
    quoting: Quoting | None = None,
    trust_code: bool = False,
    platform: PlatformSource = None,
    on_progress: ProgressCallback | None = None,
) -> RunResult:
    """Predict files or URLs on the workers, into an empty directory or s3:// prefix.

    The Parquet files there have each row once, with `keep_columns` and `prediction`, or
    `prediction_LABEL` for several labels. They are complete once `_SUCCESS` exists. `overrides`
    sets keys of `[workers]`, `[limits]` and `[emulator]`, as in `{"workers.count": 8}`.
    `lookups` has the tables for rows that lack their columns, as in `load_model`. Each worker holds
    them in memory.
    """
    start_time = time.monotonic()
    parse_output_url(output_directory)
    model_name, output = resolve_patterns([model, output_directory])
    job = _create_job(resolve_patterns(source), overrides or {})
    kept_names = [keep_columns] if isinstance(keep_columns, str) else keep_columns

    def inspect_inputs(access: StoreAccess) -> tuple[StoredExport, InputSample]:
        export = access.list_export(access.find_tensor_file(model_name))
        description = export.description
        check_trust(description.model, model_name, trust_code)
        config = _keep_columns(apply_quoting(prepare_config(description.data), quoting), kept_names)
        check_lookup_names(lookups or {}, config.lookups)
        tables = {
            name: access.list_files(resolve_patterns(lookups[name]))
            for name in list_lookup_columns(config, has_label=False)
            if lookups and name in lookups
        }
        return export, sample_input(description, config, access.list_files(job.data.train), tables)

    async def submit_and_finish(connection: Connection) -> RunResult:
        await check_output(connection.client, output)
        with ThreadBridge() as bridge:
            access = StoreAccess(connection.client, bridge)
            export, sample = await asyncio.to_thread(inspect_inputs, access)
        spec = await _prepare_spec(connection, job, export, sample, output)
        launcher = connection.platform.create_launcher()
        watcher = DeathWatcher(launcher, partial(find_dead_launch, connection.platform))
        run = await start_run(watcher, connection.create_billed_client(spec.run_id), spec)
        return await finish_run(connection, run, None, on_progress, watcher)

    with open_connection(platform, job, invokes_functions=True) as connection:
        return add_total_seconds(run_coroutine(submit_and_finish(connection)), start_time)


def _create_job(patterns: list[str], overrides: Overrides) -> Job:
    tables: dict[str, Any] = {"name": "score"}
    apply_overrides(tables, overrides)
    if unknown_keys := tables.keys() - {*SETTABLE_KEYS}:
        raise InvalidJobError(f"score cannot set `{min(unknown_keys)}`, only {list(SETTABLE_KEYS)}")
    return convert_table(tables | {"data": {"train": patterns}}, Job, "score")


def _keep_columns(config: DataConfig, names: Sequence[str]) -> DataConfig:
    features = replace(get_features(config), kept_names=tuple(dict.fromkeys(names)))
    return replace(config, features=features)


async def _prepare_spec(
    connection: Connection, job: Job, export: StoredExport, sample: InputSample, output: str
) -> RunSpec:
    environment = connection.platform.describe_environment(job.emulator)
    planned, shard_offsets, max_block_size = plan_scoring(job, export, sample, environment)
    workers = planned.workers
    check_function_exists(connection.platform.function, workers.memory_mb, workers.lifetime_seconds)
    inputs = Inputs(sample.dataset, None, model_files=export.files, lookups=sample.tables)
    while True:
        run_id = create_run_id(planned)
        keys = KeyLayout(run_id, connection.buckets)
        if copies := await upload_inputs(connection, keys, inputs):
            break
    if connection.platform.shares_client_disk:
        fill_kernel_cache(planned.model)
    scoring = ScoringSpec(
        model_digest=export.description.model_digest,
        output=output,
        prefix=locate_parts(keys, output),
        shard_offsets=shard_offsets,
        schema=sample.schema,
        part_row_count=sample.part_row_count,
        max_block_size=max_block_size,
    )
    await acquire_output(connection, scoring, run_id)
    larger_sizes = list_larger_memory_sizes(planned, environment, job.workers.memory_mb)
    return RunSpec(
        run_id=run_id,
        submit_time=time.time(),
        kernel_version=KERNEL_VERSION,
        layout_version=LAYOUT_VERSION,
        buckets=connection.buckets,
        job=planned,
        shard_count=planned.training.shard_count,
        round_count=0,
        max_one_level_shard_count=MAX_ONE_LEVEL_SHARD_COUNT,
        inputs=msgspec.Raw(msgspec.json.encode(copies)),
        stages=(StageSpec(StageKind.SCORING),),
        larger_memory_sizes_mb=larger_sizes,
        scoring=scoring,
    )
