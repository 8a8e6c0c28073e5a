"""What the evaluation round computes, on workers and in the reference: per shard, then combined."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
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


class ShardEvaluation(msgspec.Struct, frozen=True, array_like=True):
    holdout_sums: bytes
    holdout_row_count: int
    train_overlap_sample: EncodedSample
    holdout_overlap_sample: EncodedSample
    profile: InputProfile
    heads: list[HeadScores]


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

        def select_holdout(item: SetAsideRows | RowBatch) -> RowBatch | None:
            if isinstance(item, SetAsideRows):
                train_sample.add_encoded(item.overlap_sample)
                profiles.append(item.profile)
                samples[item.round_index] = item.samples
                probes.update(enumerate(item.probes))
                return item.holdout
            holdout_sample.add_rows(item, features)
            return item

        def iterate_holdout() -> Iterator[RowBatch]:
            nonlocal holdout_row_count
            for batch in filter(None, map(select_holdout, rows)):
                holdout_row_count += batch.row_count
                yield batch

        holdout_sums = replica.evaluate_shard(assign_segments(iterate_holdout(), features.segments))
        evaluation = ShardEvaluation(
            bytes(holdout_sums),
            holdout_row_count,
            train_sample.encode_sample(),
            holdout_sample.encode_sample(),
            merge_profiles(profiles),
            [head.score_shard(replica, samples, probes) for head in self._list_heads()],
        )
        return msgspec.msgpack.encode(evaluation)

    def combine_shards(self, model: Model, payloads: Sequence[Buffer]) -> FinalEvaluation:
        """Raises `ModelError` if the model has diverged, or `InvalidInputError` for the holdout."""
        shards = [msgspec.msgpack.decode(payload, type=ShardEvaluation) for payload in payloads]
        counts = merge_profiles([shard.profile for shard in shards])
        profile = finish_profile(counts, ProfiledRun(self.data, self.training, self.history))
        holdout_row_count = sum(shard.holdout_row_count for shard in shards)
        columns = get_features(self.data).segments
        sums, segment_sums = detach_segment_sums([shard.holdout_sums for shard in shards], columns)
        first, *further_heads = (
            head.combine_shards(model, [shard.heads[index] for shard in shards], sums, counts)
            for index, head in enumerate(self._list_heads())
        )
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
        check_overlap(train_sample, holdout_sample, size_ratio)
