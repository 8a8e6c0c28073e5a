"""The decision to restart the training, which precedes the combination of the evaluations."""

from collections.abc import Sequence

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.revision import InputRevision
from scatterfit.data.order.revision_choice import choose_revision
from scatterfit.data.profile.label_counts import LABEL_COUNTS
from scatterfit.models.evaluation.final_evaluation import ShardEvaluation


def find_revision(train: Dataset, payloads: Sequence[Buffer]) -> InputRevision | None:
    """Like `choose_revision`, given the results of `Evaluator.evaluate_shard`."""
    if train.label_counting is None:
        return None
    shards = (msgspec.msgpack.decode(payload, type=ShardEvaluation) for payload in payloads)
    values = [LABEL_COUNTS.get_value(shard.profile) or [] for shard in shards]
    return choose_revision(train, LABEL_COUNTS.merge_values(values))
