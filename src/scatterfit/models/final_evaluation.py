"""What the evaluation round computes, on workers and in the reference: per shard, then combined."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.model import (
    Metrics,
    Model,
    ProbabilisticModel,
    ReliabilityBin,
    Replica,
    Statistics,
)
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.segments import SegmentMetrics, combine_segments
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.segments import assign_segments
from scatterfit.data.holdout_overlap import (
    ROW_GROUP,
    RowGroups,
    check_overlap,
    merge_row_groups,
    sample_row_groups,
)
from scatterfit.data.set_aside import SetAsideRows
from scatterfit.errors import InvalidInputError
from scatterfit.models.fm.divergence import (
    SampleLoss,
    check_final_loss,
    find_first_checked_round,
    measure_sample_loss,
)


class ShardEvaluation(msgspec.Struct, frozen=True, array_like=True):
    holdout_sums: bytes
    holdout_row_count: int
    sample_loss: SampleLoss | None
    train_row_groups: bytes
    holdout_row_groups: bytes


class FinalEvaluation(NamedTuple):
    metrics: Metrics
    reliability: tuple[ReliabilityBin, ...]
    segments: tuple[SegmentMetrics, ...]


@dataclass(frozen=True)
class Evaluator:
    """Evaluates the version that follows the rounds of `history`."""

    data: DataConfig
    training: ResolvedTraining
    plan: SetAsidePlan | None
    history: Sequence[Statistics]

    def evaluate_shard(self, replica: Replica, rows: Iterable[SetAsideRows | RowBatch]) -> bytes:
        """`rows` are what the shard has set aside, by round, and its part of a separate holdout."""
        features = get_features(self.data)
        samples: dict[int, RowBatch] = {}
        train_groups: list[RowGroups] = []
        holdout_groups: list[RowGroups] = []
        holdout_row_count = 0

        def select_holdout(item: SetAsideRows | RowBatch) -> RowBatch | None:
            if isinstance(item, SetAsideRows):
                train_groups.append(item.row_groups)
                if item.sample is not None:
                    samples[item.round_index] = item.sample
                return item.holdout
            if self.plan and (fraction := self.plan.fingerprint_fraction):
                holdout_groups.append(sample_row_groups(item, features, fraction))
            return item

        def iterate_holdout() -> Iterator[RowBatch]:
            nonlocal holdout_row_count
            for batch in filter(None, map(select_holdout, rows)):
                holdout_row_count += batch.row_count
                yield batch

        holdout_sums = replica.evaluate_shard(assign_segments(iterate_holdout(), features.segments))
        first_index = find_first_checked_round(self.history, self.training)
        checked = [sample for index, sample in samples.items() if index >= first_index]
        evaluation = ShardEvaluation(
            bytes(holdout_sums),
            holdout_row_count,
            measure_sample_loss(replica, checked) if checked else None,
            merge_row_groups(train_groups).tobytes(),
            merge_row_groups(holdout_groups).tobytes(),
        )
        return msgspec.msgpack.encode(evaluation)

    def combine_shards(self, model: Model, payloads: Sequence[Buffer]) -> FinalEvaluation:
        """Raises `ModelError` if the model has diverged, or `InvalidInputError` for the holdout."""
        shards = [msgspec.msgpack.decode(payload, type=ShardEvaluation) for payload in payloads]
        totals = sum_first_epoch(self.history, self.training)
        check_final_loss([shard.sample_loss for shard in shards if shard.sample_loss], totals)
        holdout_row_count = sum(shard.holdout_row_count for shard in shards)
        if self.data.holdout_fraction and not holdout_row_count:
            raise InvalidInputError("data.holdout_fraction selects no row: raise it")
        check_overlap(
            merge_row_groups(np.frombuffer(s.train_row_groups, ROW_GROUP) for s in shards),
            merge_row_groups(np.frombuffer(s.holdout_row_groups, ROW_GROUP) for s in shards),
            holdout_row_count / max(totals.row_count, 1),
        )
        columns = get_features(self.data).segments
        sums, segments = combine_segments(model, [shard.holdout_sums for shard in shards], columns)
        bins = model.compute_reliability(sums) if isinstance(model, ProbabilisticModel) else ()
        return FinalEvaluation(model.compute_metrics(sums), bins, segments)
