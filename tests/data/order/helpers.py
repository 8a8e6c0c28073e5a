"""The first pass of a run, without a model."""

from scatterfit.config.model import ResolvedTraining
from scatterfit.data.order.label_ranges import LabelRange, merge_ranges
from scatterfit.data.order.revision import revise_dataset
from scatterfit.data.order.revision_choice import choose_revision
from scatterfit.data.reader import RowReader

TRAINING = ResolvedTraining(shard_count=2, round_count=3, schedule="strided")


def count_labels(dataset, storage, training=TRAINING):
    reader = RowReader(dataset, training.shard_count, storage)
    return merge_ranges(
        item
        for round_index in range(1, training.round_count + 1)
        for shard_index in range(training.shard_count)
        for batch in reader.read_round(training, round_index, shard_index)
        for item in batch.observations
        if isinstance(item, LabelRange)
    )


def apply_revision(dataset, storage):
    """Return the dataset on which the result of a run is trained."""
    if dataset.label_counting is None:
        return dataset
    revision = choose_revision(dataset, count_labels(dataset, storage))
    return revise_dataset(dataset, revision) if revision else dataset
