"""Gives a large input the model from which each row's negative sampling rate follows."""

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.inspection.files import Inspection
from scatterfit.data.inspection.training_sample import read_training_sample
from scatterfit.data.labels.flags import select_head
from scatterfit.data.labels.labelling_source import find_labelling_source
from scatterfit.data.negatives.rate_fitting import fit_rate_model
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.sampling_defaults import needs_rate_model
from scatterfit.preparation.join.matched_samples import read_matched_samples
from scatterfit.service.submission.joining import Labelling

POSITIVE_COUNT = 8000
MAX_VALUE_COUNT = 12_000_000
"""The sample has about that many positive rows, and at most this many hashes."""


def add_rate_model(
    job: Job, train: Dataset, inspection: Inspection, labelling: Labelling
) -> Dataset:
    """Return `train` with `InputSummary.rate_model`, if it is large and its sample allows one."""
    summary = train.summary
    is_sampled = "negative_sampling_rate" in load_family(job.model).settings_type.__struct_fields__
    if not (is_sampled and needs_rate_model(job.training, summary)):
        return train
    row_count = POSITIVE_COUNT / summary.select_head(0).positive_rate
    row_count = int(min(row_count, MAX_VALUE_COUNT / summary.mean_hash_bucket_count))
    samples = _read_samples(train, inspection, labelling, row_count)
    model = fit_rate_model(samples, _list_logged_fields(train))
    return replace(train, summary=replace(summary, rate_model=model))


def _read_samples(
    train: Dataset, inspection: Inspection, labelling: Labelling, row_count: int
) -> list[RowBatch]:
    events = labelling.join and labelling.join.events.get(train.config.label_names[0])
    source = find_labelling_source(labelling.source)
    if labelling.has_real_labels or not (events and source):
        return [select_head(read_training_sample(train, inspection, row_count), 0)]
    if train.order.file_groups or train.order.ranges:  # A short run would lack most segments.
        return []
    return read_matched_samples(train, events, source, row_count)


def _list_logged_fields(train: Dataset) -> list[int]:
    """Return the scalar fields that the reader can hash without computing anything else."""
    fields = get_features(train.config).scalar_fields
    return [
        index
        for index, field in enumerate(fields)
        if field.kind != "cross"
        and field.name not in train.config.derived
        and not field.is_looked_up
    ]
