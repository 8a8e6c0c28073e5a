"""Chooses the run that a job continues from, and adopts the settings that fix its layout."""

import logging
from collections.abc import Sequence
from itertools import zip_longest
from typing import TypeVar

import msgspec
from msgspec.structs import asdict, replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import Field
from scatterfit.config.job import Job, apply_tuned_settings, has_same_date
from scatterfit.config.nightly import get_instant
from scatterfit.core.rows import InputSummary
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.data.features.columns import get_features
from scatterfit.data.labels.maturity import list_delayed_labels
from scatterfit.data.schema import fold_name
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.models.interface.family import load_family
from scatterfit.nightly.registry import DamagedEntry, Registry
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.outcome import read_evaluation, read_revision, read_success
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import describe_layout_conflict
from scatterfit.storage.client import StoreClient

Settings = TypeVar("Settings", bound=msgspec.Struct)

LAYOUT_KEYS = ("encoding",)
"""The keys of `[training]` that decide the bytes of a row, besides `[model]`."""
HEAD_KEYS = ("label", "conditional_labels")

_logger = logging.getLogger(__name__)


def may_warm_start(job: Job) -> bool:
    return job.warm_start_run is not None or (job.registry is not None and job.registry.warm_start)


async def list_bases(client: StoreClient, buckets: Sequence[str], job: Job) -> list[Run]:
    """Return the runs that `job` may continue from, in order of preference.

    Those of a registry are its last model that has no later date, and while that has the job's
    date, its base.
    """
    if job.warm_start_run is not None:
        return [await _open_named_base(client, buckets, job, job.warm_start_run)]
    if job.warm_start_version is not None:
        raise InvalidJobError("warm_start_version needs warm_start_run")
    if not may_warm_start(job) or job.run_date is None:
        return []
    registry = Registry(client, buckets, job.name)
    async for entry in registry.iterate_lineage(await registry.find_last_number()):
        if isinstance(entry, DamagedEntry):
            raise InvalidJobError(
                f"cannot warm start from model {entry.number}: {entry.error}. "
                "To train from the beginning, set registry.warm_start = false"
            )
        if get_instant(entry.run_date) <= get_instant(job.run_date):
            return await _list_date_ancestors(await open_model(client, buckets, entry.run_id), job)
    return []


async def _list_date_ancestors(model: Run, job: Job) -> list[Run]:
    """Return `model` and its ancestors, up to the first one that lacks the date of `job`.

    The list ends before a deleted or damaged ancestor, which the job may not need.
    """
    bases = [model]
    while has_same_date(bases[-1].spec.job, job) and (run_id := model.spec.job.warm_start_run):
        is_finished = model.spec.job.warm_start_version is None
        try:
            model = await open_model(model.client, model.spec.buckets, run_id)
        except (CorruptObjectError, InvalidJobError):
            break
        bases += [model] * is_finished
    return bases


async def check_base_exists(job: Job, replaced: Run) -> None:
    """Refuse to replace a run of the job's date by one from scratch because its base is gone."""
    if run_id := replaced.spec.job.warm_start_run:
        try:
            await open_model(replaced.client, replaced.spec.buckets, run_id)
        except InvalidJobError:
            cause = (
                f"the job repeats its date, and its base {run_id} has been deleted, "
                "as by registry.keep_count"
            )
            raise create_warm_start_error(job, replaced, cause) from None


async def _open_named_base(
    client: StoreClient, buckets: Sequence[str], job: Job, run_id: str
) -> Run:
    base = await open_model(client, buckets, run_id)
    if job.warm_start_version is not None:
        await _check_unfinished_base(job, base)
    elif not (base.is_copy or await read_success(base)):
        raise InvalidJobError(f"cannot warm start from run {run_id}: that run has not succeeded")
    return base


async def _check_unfinished_base(job: Job, base: Run) -> None:
    """Only the last checkpoint of a run that cannot resume is safe from `prune`."""
    version = await base.find_latest_checkpoint()
    prefix = f"cannot warm start from run {base.spec.run_id}"
    if base.spec.kernel_version == KERNEL_VERSION:
        raise InvalidJobError(f"{prefix}: remove warm_start_version, and let that run succeed")
    if job.warm_start_version != version:
        raise InvalidJobError(
            f"{prefix}: warm_start_version = {job.warm_start_version}, "
            f"but only the last checkpoint is a base, and its last is {version}"
        )


def order_fields_like_base(job: Job, base: Job) -> Job:
    """List the fields of `job` in the order of `base`, if its parameters depend on the order.

    In the Criteo format, the job's order is that of the file's columns, so it cannot change.
    """
    if not load_family(job.model).has_positional_fields or job.data.format == "criteo":
        return job
    changes = {
        key: getattr(base.data, key)
        for key in ("numeric", "categorical", "vectors", "crosses")
        if sorted(getattr(job.data, key)) == sorted(getattr(base.data, key))
    }
    return replace(job, data=replace(job.data, **changes))


def inherit_tuned_settings(job: Job, base: Job) -> Job:
    """Give `job` the learning rates and the crosses that tuning chose for `base`, if it can.

    The epoch count and reduced rates were validated only for a model that starts from scratch.
    """
    tuned = base.training.tuned
    if tuned is None or not job.training.tune:
        return job
    tuned = tuned.unreduced or tuned
    spellings = {fold_name(name): name for name in job.data.list_field_names()}
    crosses = tuple(
        tuple(spellings[fold_name(name)] for name in cross)
        for cross in tuned.crosses
        if not job.data.crosses and all(fold_name(name) in spellings for name in cross)
    )
    own_keys = [key for key in tuned.get_training_values() if getattr(job.training, key)]
    tuned = replace(tuned, crosses=crosses, **dict.fromkeys([*own_keys, "epoch_count"]))
    return apply_tuned_settings(job, tuned)


async def read_base_summary(job: Job, base: Run) -> InputSummary:
    """Return the summary that `base` has trained with, which a join or a restart has revised."""
    if version := job.warm_start_version:  # A restart may follow that version.
        await base.get_commit(version)
        return base.get_inputs(base.topology.get_stage(version)).train.summary
    inputs = msgspec.json.decode(base.spec.inputs, type=Inputs)
    may_be_revised = inputs.join or inputs.train.label_counting
    revision = await read_model(base, read_revision) if may_be_revised else None
    return (revision or inputs.train).summary


def adopt_base(
    job: Job, inputs: Inputs, base: Run, base_summary: InputSummary
) -> tuple[Job, Inputs]:
    """Set `job.warm_start_run`, and fill the job's open layout settings from that run.

    A conflicting setting raises `InvalidJobError`.
    """
    job = _adopt_layout(job, base)
    _log_feature_changes(job, base)
    family = load_family(job.model)
    training = family.inherit_training(job.training, base.spec.job.training, base_summary)
    job = replace(job, training=training)
    has_pilot_key = "pilot_fraction" in family.settings_type.__struct_fields__
    if has_pilot_key and job.training.pilot_fraction is None:  # The base has trained factors.
        job = replace(job, training=replace(job.training, pilot_fraction=0.0))
    # A model's constant bias follows from this rate, and is not part of any slice.
    summary = replace(
        inputs.train.summary,
        positive_rate=base_summary.positive_rate,
        heads=tuple(
            replace(head, positive_rate=base_head.positive_rate)
            for head, base_head in zip(inputs.train.summary.heads, base_summary.heads, strict=True)
        ),
        is_warm_start=True,
        base_shard_count=base.spec.shard_count,
        base_delayed_indices=base_summary.delayed_indices,
        has_changed_windows=bool(base_summary.delayed_indices)
        and _list_delayed_windows(job.data) != _list_delayed_windows(base.spec.job.data),
    )
    return job, replace(inputs, train=replace(inputs.train, summary=summary))


def _list_delayed_windows(data: DataConfig) -> dict[int, float]:
    names = list_delayed_labels(data)
    return {data.label_names.index(name): data.events[name].window_seconds[1] for name in names}


async def pin_unnamed_base(job: Job, base: Run) -> Job:
    """Let a `torch` job verify the tensors of a base of an earlier release, which have no names."""
    pinned = job.model.pinned
    has_names = base.spec.job.model.pinned is not msgspec.UNSET
    if pinned is msgspec.UNSET or has_names or job.warm_start_version is not None:
        return job
    pinned = replace(pinned, base_digest=(await read_model(base, read_evaluation)).model_digest)
    return replace(job, model=replace(job.model, pinned=pinned))


def create_warm_start_error(job: Job, base: Run, cause: str) -> InvalidJobError:
    """`job` has not yet adopted `base`."""
    remedy = "remove warm_start_run" if job.warm_start_run else "set registry.warm_start = false"
    return InvalidJobError(
        f"cannot warm start from run {base.spec.run_id}: {cause}. "
        f"To train from the beginning, {remedy}"
    )


def _list_feature_conflicts(job: Job, base: Job) -> list[str]:
    """Return why the parameters of `base` cannot serve the fields of `job`."""
    fields = get_features(job.data).fields
    base_fields = get_features(base.data).fields
    if not load_family(job.model).has_positional_fields:
        base_keys = {field.hash_key for field in base_fields}
        is_disjoint = base_keys.isdisjoint(field.hash_key for field in fields)
        return ["the job has none of that run's features"] if is_disjoint else []
    for field, base_field in zip_longest(fields, base_fields):
        if _describe_field(field) != _describe_field(base_field):
            return [
                f"model.type {job.model.type!r} has weights for each field's position, and the job "
                f"has {_describe_field(field)} where that run has {_describe_field(base_field)}"
            ]
    return []


def _describe_field(field: Field | None) -> str:
    if field is None:
        return "no field"
    return f"the {'list' if field.is_list else field.kind} field {fold_name(field.name)!r}"


def _log_feature_changes(job: Job, base: Run) -> None:
    """A renamed column or a changed expression loses its weights, which may not be intended."""
    fields = get_features(job.data).fields
    base_fields = get_features(base.spec.job.data).fields
    for change, selected, others in (("adds", fields, base_fields), ("drops", base_fields, fields)):
        other_keys = {field.hash_key for field in others}
        if names := [repr(field.name) for field in selected if field.hash_key not in other_keys]:
            _logger.warning(
                f"note: the warm start from run {base.spec.run_id} {change} {', '.join(names)}"
            )


def _adopt_layout(job: Job, base: Run) -> Job:
    base_job = base.spec.job
    model_keys = [key for key in asdict(job.model) if key not in ("import_directory", "pinned")]
    original_job = job
    model = _fill_open_settings(job.model, base_job.model, model_keys)
    if model.type == base_job.model.type:
        model = load_family(model).inherit_settings(model, base_job.model)
    job = replace(
        job,
        warm_start_run=base.spec.run_id,
        model=model,
        training=_fill_open_settings(job.training, base_job.training, LAYOUT_KEYS),
    )
    conflicts = _list_feature_conflicts(job, base_job)
    if _describe_heads(job.data) != _describe_heads(base_job.data):
        conflicts += _list_differences("data", job.data, base_job.data, HEAD_KEYS)
    conflicts += _list_differences("model", job.model, base_job.model, model_keys)
    conflicts += _list_differences("training", job.training, base_job.training, LAYOUT_KEYS)
    if conflict := describe_layout_conflict(base.spec):
        conflicts.append(conflict)
    if conflicts:
        raise create_warm_start_error(original_job, base, "; ".join(conflicts))
    return job


def _describe_heads(config: DataConfig) -> list[tuple[str, str]]:
    """Return each label with its condition, as the readers compare column names."""
    conditions = config.conditional_labels
    return [(fold_name(name), fold_name(conditions.get(name, ""))) for name in config.label_names]


def _fill_open_settings(table: Settings, base: Settings, keys: Sequence[str]) -> Settings:
    open_keys = (key for key, value in asdict(table).items() if key in keys and value is None)
    return replace(table, **{key: getattr(base, key) for key in open_keys})


def _list_differences(name: str, table: Settings, base: Settings, keys: Sequence[str]) -> list[str]:
    return [
        f"{name}.{key} is {value!r}, and that run has {getattr(base, key)!r}"
        for key, value in asdict(table).items()
        if key in keys and value != getattr(base, key)
    ]
