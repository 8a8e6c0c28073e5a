"""What the evaluation round computes, on workers and in the reference: per shard, then combined."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, groupby
from operator import itemgetter
from typing import NamedTuple

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit, join_fits
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.model import Model, WorkingSet
from scatterfit.core.profile import InputProfile
from scatterfit.core.row_counts import PROFILE_KEY
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.segments import SegmentMetrics, combine_segments, detach_segment_sums
from scatterfit.core.set_aside import SetAsidePlan, get_max_fingerprint_count
from scatterfit.core.statistics import Statistics
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.segments import assign_segments
from scatterfit.data.holdout.overlap import EncodedSample, OverlapSample, check_overlap
from scatterfit.data.holdout.set_aside import SetAsideRows
from scatterfit.data.holdout.training_sample import HeadSample
from scatterfit.data.profile.interface import ProfiledRun
from scatterfit.data.profile.members import finish_profile, merge_profiles
from scatterfit.errors import InvalidInputError
from scatterfit.models.evaluation.head_evaluation import HeadEvaluator, HeadScores
from scatterfit.models.evaluation.logit_sums import sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.evaluation.unlabeled_holdout import HoldoutMarker, LabelIndices
from scatterfit.models.interface.composite import get_intercept_learner

DECODED_SHARD_COUNT = 16
"""The number of shards whose `RowCounts` are decoded at a time, since each can take megabytes."""


class ShardEvaluation(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    holdout_sums: bytes
    holdout_row_count: int
    train_overlap_sample: EncodedSample
    holdout_overlap_sample: EncodedSample
    profile: InputProfile
    heads: list[HeadScores]
    early_sums: list[tuple[LabelIndices, bytes]] = []
    """The holdout rows that `holdout_sums` omits, by the labels whose start they may precede."""


class FinalEvaluation(NamedTuple):
    metrics: Metrics
    reliability: tuple[ReliabilityBin, ...]
    segments: tuple[SegmentMetrics, ...]
    intercept: InterceptFit | None
    profile: InputProfile
    further_heads: tuple[HeadEvaluation, ...]
    level_history: LevelHistory | None


@dataclass(frozen=True)
class Evaluator:
    """Fits the intercept of the version that follows `history`, and evaluates the result."""

    data: DataConfig
    training: ResolvedTraining
    plan: SetAsidePlan | None
    history: Sequence[Statistics]

    def evaluate_shard(self, replica: WorkingSet, rows: Iterable[SetAsideRows | RowBatch]) -> bytes:
        """`rows` are what the shard has set aside, by round, and its part of a separate holdout."""
        features = get_features(self.data)
        samples: dict[int, list[HeadSample]] = {}
        train_sample = self._create_overlap_sample(self.training.shard_count)
        holdout_sample = self._create_overlap_sample(self.training.shard_count)
        probes: dict[int, dict[int, RowBatch]] = {}
        holdout_row_count = 0
        profiles: list[InputProfile] = []

        plan = self.plan
        has_marks = plan and get_intercept_learner(replica)
        marker = HoldoutMarker(len(self.data.label_names) if has_marks else 0)

        def select_holdout(
            item: SetAsideRows | RowBatch,
        ) -> Iterable[tuple[LabelIndices, RowBatch]]:
            if isinstance(item, SetAsideRows):
                train_sample.add_encoded(item.overlap_sample)
                profiles.append(item.profile)
                samples[item.round_index] = item.samples
                probes.update(enumerate(item.probes))
                return marker.split_holdout(item)
            holdout_sample.add_rows(item, features)
            return [((), item)]

        def iterate_holdout() -> Iterator[tuple[LabelIndices, RowBatch]]:
            nonlocal holdout_row_count
            for indices, batch in chain.from_iterable(map(select_holdout, rows)):
                holdout_row_count += batch.row_count
                yield indices, batch

        def evaluate_batches(batches: Iterable[RowBatch]) -> bytes:
            return bytes(replica.evaluate_shard(assign_segments(batches, features.segments)))

        holdout = iterate_holdout()
        groups = groupby(holdout, itemgetter(0)) if has_marks else [((), holdout)]
        sums = {indices: evaluate_batches(map(itemgetter(1), parts)) for indices, parts in groups}
        evaluation = ShardEvaluation(
            sums.pop(()) if () in sums else evaluate_batches(()),
            holdout_row_count,
            train_sample.encode_sample(),
            holdout_sample.encode_sample(),
            merge_profiles(profiles),
            [head.score_shard(replica, samples, probes) for head in self._list_heads()],
            list(sums.items()),
        )
        return msgspec.msgpack.encode(evaluation)

    def combine_shards(self, model: Model, payloads: Sequence[Buffer]) -> FinalEvaluation:
        """Raises `ModelError` if the model has diverged, or `InvalidInputError` for the holdout."""
        shards = decode_shards(payloads)
        counts = merge_profiles([shard.profile for shard in shards])
        profile = finish_profile(counts, ProfiledRun(self.data, self.training, self.history))
        holdout_row_count = sum(shard.holdout_row_count for shard in shards)
        columns = get_features(self.data).segments
        head_sums = [
            detach_segment_sums(_select_holdout_sums(shards, index, head), columns)
            for index, head in enumerate(self._list_heads())
        ]
        first, *further_heads = (
            head.combine_shards(model, [shard.heads[index] for shard in shards], sums, counts)
            for index, (head, (sums, _)) in enumerate(
                zip(self._list_heads(), head_sums, strict=True)
            )
        )
        _, segment_sums = head_sums[0]
        if self.data.holdout_fraction and not holdout_row_count:
            raise InvalidInputError("data.holdout_fraction selects no row: raise it")
        row_count = sum_first_epoch(self.history, self.training).row_count
        self._check_overlap(shards, holdout_row_count / max(row_count, 1))

        def compute_metrics(parts: Sequence[Buffer]) -> Metrics:
            if first.intercept is None:
                return model.compute_metrics(parts)
            return derive_metrics(sum_totals(parts).shift_logits(first.intercept.offset))

        return FinalEvaluation(
            first.metrics,
            first.reliability,
            combine_segments(compute_metrics, segment_sums, columns),
            join_fits(first.intercept, [head.intercept for head in further_heads]),
            profile,
            tuple(further_heads),
            first.level_history,
        )

    def _list_heads(self) -> list[HeadEvaluator]:
        return [
            HeadEvaluator(self.data, self.training, self.plan, self.history, index)
            for index in range(len(self.data.label_names))
        ]

    def _create_overlap_sample(self, part_count: int) -> OverlapSample:
        fraction = self.plan.fingerprint_fraction if self.plan else 0.0
        return OverlapSample(fraction, get_max_fingerprint_count(part_count))

    def _check_overlap(self, shards: Sequence[ShardEvaluation], size_ratio: float) -> None:
        train_sample = self._create_overlap_sample(1)
        holdout_sample = self._create_overlap_sample(1)
        for shard in shards:
            train_sample.add_encoded(shard.train_overlap_sample)
            holdout_sample.add_encoded(shard.holdout_overlap_sample)
        stride = self.plan.overlap_stride if self.plan else 1
        check_overlap(train_sample, holdout_sample, size_ratio, stride)


def decode_shards(payloads: Sequence[Buffer]) -> list[ShardEvaluation]:
    """Moves the `RowCounts` of all shards to the last one. No grouping changes their sum."""
    shards: list[ShardEvaluation] = []
    total: InputProfile = {}
    for start in range(0, len(payloads), DECODED_SHARD_COUNT):
        counts = [total]
        for payload in payloads[start : start + DECODED_SHARD_COUNT]:
            shards.append(shard := msgspec.msgpack.decode(payload, type=ShardEvaluation))
            if PROFILE_KEY in shard.profile:
                counts.append({PROFILE_KEY: shard.profile.pop(PROFILE_KEY)})
        total = merge_profiles(counts)
    shards[-1].profile.update(total)
    return shards


def _select_holdout_sums(
    shards: Sequence[ShardEvaluation], label_index: int, head: HeadEvaluator
) -> list[bytes]:
    """If the label starts late, leave out the earlier rows, as the fit of its intercept does."""
    early_sums = [item for shard in shards for item in shard.early_sums]
    if early_sums and head.has_late_label([shard.heads[label_index] for shard in shards]):
        early_sums = [(indices, sums) for indices, sums in early_sums if label_index not in indices]
    return [shard.holdout_sums for shard in shards] + [sums for _, sums in early_sums]
