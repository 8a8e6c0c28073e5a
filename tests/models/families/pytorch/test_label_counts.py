"""Multiclass training rows need two classes, in any shards and rounds of the first epoch."""

import pytest
from msgspec.structs import replace

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.statistics import sum_statistics
from scatterfit.errors import InvalidInputError
from tests.models.families.pytorch.helpers import build_model, create_config, generate_batch

pytest.importorskip("torch")
CONFIG = create_config("mixed", "multiclass")
TRAINING = ResolvedTraining(shard_count=2, round_count=2)


def train_rounds(*shard_labels_by_round):
    """Return the history of rounds in which all rows of a shard have the given label."""
    replica = build_model(CONFIG).create_replica()
    rows = generate_batch(10, 0)

    def train_shard(label):
        rows.labels[:] = label
        return replica.train_shard([rows], 0, ()).statistics

    return [sum_statistics(map(train_shard, labels)) for labels in shard_labels_by_round]


@pytest.mark.parametrize("label", range(3))
def test_rows_of_one_class_are_refused(label):
    history = train_rounds((label, label), (label, label))
    check_trained_labels(CONFIG, TRAINING, history[:1])
    with pytest.raises(InvalidInputError, match=f"all 40 training rows have the label {label}"):
        check_trained_labels(CONFIG, TRAINING, history)


@pytest.mark.parametrize("labels", [((1, 2), (1, 1)), ((0, 0), (2, 2))])
def test_one_shard_or_round_of_another_class_suffices(labels):
    check_trained_labels(CONFIG, TRAINING, train_rounds(*labels))


def test_round_of_an_earlier_release_may_have_had_another_class():
    first, second = train_rounds((1, 1), (2, 2))
    check_trained_labels(CONFIG, TRAINING, [replace(first, label_bits=0), second])
