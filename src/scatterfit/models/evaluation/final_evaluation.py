"""What the evaluation round computes, on workers and in the reference: per shard, then combined."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.model import Model, ProbabilisticModel, Replica
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_shard_interval, sum_first_epoch
from scatterfit.core.segments import SegmentMetrics, combine_segments, detach_segment_sums
from scatterfit.core.set_aside import SetAsidePlan, get_max_fingerprint_count
from scatterfit.core.statistics import Statistics
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.clocks import advance_clocks, compute_day_lags, count_clock_bins
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.segments import assign_segments
from scatterfit.data.holdout.overlap import EncodedSample, OverlapSample, check_overlap
from scatterfit.data.holdout.set_aside import SetAsideRows
from scatterfit.data.profile.interface import ProfiledRun
from scatterfit.data.profile.members import finish_profile, merge_profiles
from scatterfit.errors import InvalidInputError
from scatterfit.models.evaluation.divergence import (
    SampleLoss,
    check_final_model,
    find_first_checked_round,
    measure_sample_loss,
)
from scatterfit.models.evaluation.intercept import (
    SCORED_ROW,
    choose_clock_fit,
    fit_intercept,
    is_last_bin_transient,
)
from scatterfit.models.evaluation.logit_sums import LogitTotals, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics, derive_reliability
from scatterfit.models.interface.composite import get_intercept_learner


class ShardEvaluation(msgspec.Struct, frozen=True, array_like=True):
    holdout_sums: bytes
    holdout_row_count: int
    sample_loss: SampleLoss | None
    train_overlap_sample: EncodedSample
    holdout_overlap_sample: EncodedSample
    scored_rows: dict[int, bytes]
    """The `SCORED_ROW` rows of each round, if the model has an intercept."""
    profile: InputProfile
    clock_rows: dict[int, bytes]
    """`scored_rows` in the last bin of each of `FeatureSpec.clock_names`, if there are any."""
    clock_bin_counts: list[int]


class FinalEvaluation(NamedTuple):
    metrics: Metrics
    reliability: tuple[ReliabilityBin, ...]
    segments: tuple[SegmentMetrics, ...]
    intercept: InterceptFit | None
    profile: InputProfile


@dataclass(frozen=True)
class Evaluator:
    """Fits the intercept of the version that follows `history`, and evaluates the result."""

    data: DataConfig
    training: ResolvedTraining
    plan: SetAsidePlan | None
    history: Sequence[Statistics]

    def evaluate_shard(self, replica: Replica, rows: Iterable[SetAsideRows | RowBatch]) -> bytes:
        """`rows` are what the shard has set aside, by round, and its part of a separate holdout."""
        features = get_features(self.data)
        samples: dict[int, RowBatch] = {}
        running_weights: list[NDArray[np.int64]] = []
        train_sample = self._create_overlap_sample(self.training.shard_count)
        holdout_sample = self._create_overlap_sample(self.training.shard_count)
        holdout_row_count = 0
        profiles: list[InputProfile] = []

        def select_holdout(item: SetAsideRows | RowBatch) -> RowBatch | None:
            if isinstance(item, SetAsideRows):
                train_sample.add_encoded(item.overlap_sample)
                profiles.append(item.profile)
                running_weights.append(item.running_weights)
                if item.sample is not None:
                    samples[item.round_index] = item.sample
                return item.holdout
            holdout_sample.add_rows(item, features)
            return item

        def iterate_holdout() -> Iterator[RowBatch]:
            nonlocal holdout_row_count
            for batch in filter(None, map(select_holdout, rows)):
                holdout_row_count += batch.row_count
                yield batch

        holdout_sums = replica.evaluate_shard(assign_segments(iterate_holdout(), features.segments))
        first_index = find_first_checked_round(self.history, self.training)
        checked = [sample for index, sample in samples.items() if index >= first_index]
        clock_samples = {
            index: advance_clocks(sample, features)
            for index, sample in samples.items()
            if features.clock_names
        }
        evaluation = ShardEvaluation(
            bytes(holdout_sums),
            holdout_row_count,
            measure_sample_loss(replica, checked) if checked else None,
            train_sample.encode_sample(),
            holdout_sample.encode_sample(),
            _score_samples(replica, samples, running_weights),
            merge_profiles(profiles),
            _score_samples(replica, clock_samples, running_weights),
            count_clock_bins(samples.values(), features),
        )
        return msgspec.msgpack.encode(evaluation)

    def combine_shards(self, model: Model, payloads: Sequence[Buffer]) -> FinalEvaluation:
        """Raises `ModelError` if the model has diverged, or `InvalidInputError` for the holdout."""
        shards = [msgspec.msgpack.decode(payload, type=ShardEvaluation) for payload in payloads]
        profile = merge_profiles([shard.profile for shard in shards])
        profile = finish_profile(profile, ProfiledRun(self.data, self.training, self.history))
        holdout_row_count = sum(shard.holdout_row_count for shard in shards)
        columns = get_features(self.data).segments
        sums, segment_sums = detach_segment_sums([shard.holdout_sums for shard in shards], columns)
        holdout = sum_totals(sums) if any(shard.scored_rows for shard in shards) else None
        fit = self._choose_fit(shards, holdout) if holdout else None
        offset = fit.offset if fit else 0.0
        losses = [shard.sample_loss for shard in shards if shard.sample_loss]
        check_final_model(losses, self.history, self.training, offset)
        if self.data.holdout_fraction and not holdout_row_count:
            raise InvalidInputError("data.holdout_fraction selects no row: raise it")
        row_count = sum_first_epoch(self.history, self.training).row_count
        self._check_overlap(shards, holdout_row_count / max(row_count, 1))
        if holdout:
            holdout = holdout.shift_logits(offset)
            segments = combine_segments(
                lambda parts: derive_metrics(sum_totals(parts).shift_logits(offset)),
                segment_sums,
                columns,
            )
            return FinalEvaluation(
                derive_metrics(holdout), derive_reliability(holdout), segments, fit, profile
            )
        segments = combine_segments(model.compute_metrics, segment_sums, columns)
        bins = model.compute_reliability(sums) if isinstance(model, ProbabilisticModel) else ()
        return FinalEvaluation(model.compute_metrics(sums), bins, segments, None, profile)

    def _choose_fit(
        self, shards: Sequence[ShardEvaluation], holdout: LogitTotals
    ) -> InterceptFit | None:
        rows = self._order_scored_rows([shard.scored_rows for shard in shards])
        clock_rows = self._order_scored_rows([shard.clock_rows for shard in shards])
        fit = self._fit_intercept(rows, holdout)
        if not (fit and (clock_fit := self._fit_intercept(clock_rows, holdout))):
            return fit
        if any(shard.holdout_row_count for shard in shards):
            return choose_clock_fit(fit, clock_fit, holdout)
        positive_count = sum_first_epoch(self.history, self.training).positive_count
        bin_counts = np.sum([shard.clock_bin_counts for shard in shards], axis=0)
        day_lags = compute_day_lags(bin_counts, get_features(self.data))
        is_transient = is_last_bin_transient(rows, clock_rows, positive_count, day_lags)
        return clock_fit if is_transient else fit

    def _fit_intercept(self, rows: NDArray[Any], holdout: LogitTotals) -> InterceptFit | None:
        return fit_intercept(
            rows,
            sum_first_epoch(self.history, self.training).positive_count,
            holdout,
            not self.data.holdout_fraction,
            self.plan.class_weight_ratio if self.plan else 1.0,
        )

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

    def _order_scored_rows(self, shards: Sequence[dict[int, bytes]]) -> NDArray[Any]:
        """Return the rows of all tasks in input order, which differs from that of the rounds."""
        parts = sorted(
            (get_shard_interval(self.training, round_index, shard_index), rows)
            for shard_index, shard in enumerate(shards)
            for round_index, rows in shard.items()
        )
        return np.frombuffer(b"".join(rows for _, rows in parts), SCORED_ROW)


def _score_samples(
    replica: Replica,
    samples: dict[int, RowBatch],
    running_weights: Sequence[NDArray[np.int64]],
) -> dict[int, bytes]:
    """A stratum continues into the shard's next round, so the round count does not affect it."""
    learner = get_intercept_learner(replica)
    if learner is None or not samples:
        return {}
    batch = concatenate_batches(list(samples.values()))
    starts = np.cumsum([(0, 0), *(weights[-1] for weights in running_weights)], axis=0)
    ends = np.concatenate(
        [start + weights[:-1] for start, weights in zip(starts, running_weights, strict=False)]
    )
    ends[-1] = starts[-1]
    rows = np.empty(batch.row_count, SCORED_ROW)
    rows["logit"] = learner.compute_logits(batch)
    rows["is_positive"] = batch.labels > 0
    rows["weight"] = 1 if batch.weights is None else batch.weights
    rows["stratum_weight"], rows["stratum_positive_weight"] = np.diff(ends, axis=0, prepend=0).T
    parts = np.split(rows, np.cumsum([sample.row_count for sample in samples.values()])[:-1])
    return {index: part.tobytes() for index, part in zip(samples, parts, strict=True)}
