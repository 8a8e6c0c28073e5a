"""The part of the evaluation round that each head has: its intercept, its guard and its metrics."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit, create_inherited_fit
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.level_history import LevelHistory, get_label_delay_seconds, has_level_histories
from scatterfit.core.model import Model, ProbabilisticModel, WorkingSet
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.core.statistics import Statistics, compute_late_entropy
from scatterfit.data.features.columns import get_features
from scatterfit.data.holdout.training_sample import HeadSample
from scatterfit.data.labels.maturity import has_window, list_delayed_labels
from scatterfit.data.profile.period_labels import PERIOD_LABELS
from scatterfit.errors import InvalidInputError, ModelError
from scatterfit.models.evaluation.constant_comparison import (
    check_all_rounds,
    check_holdout_loss,
    has_log_loss,
)
from scatterfit.models.evaluation.daily_levels import DailyLevels, ShardProbes, score_probes
from scatterfit.models.evaluation.divergence import beats_constant
from scatterfit.models.evaluation.final_divergence import check_final_model
from scatterfit.models.evaluation.intercept import LogFacts, fit_intercept
from scatterfit.models.evaluation.logit_sums import LogitTotals, select_head_sums, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics, derive_reliability
from scatterfit.models.evaluation.open_holdout import derive_open_metrics
from scatterfit.models.evaluation.sample_loss import (
    SampleLoss,
    find_first_checked_round,
    measure_sample_loss,
    select_checked_head,
)
from scatterfit.models.evaluation.scored_rows import (
    SCORED_ROW,
    count_unlabeled_rows,
    join_rounds,
    score_samples,
    select_cell_times,
    sort_by_time,
    sum_scored_rows,
)
from scatterfit.models.interface.composite import get_intercept_learner


class HeadScores(NamedTuple):
    """The last version's results on one shard's sample of a head's training rows."""

    sample_loss: SampleLoss | None
    scored_rows: dict[int, bytes]
    """The `SCORED_ROW` rows of each round, if the model has an intercept."""
    sample_times: dict[int, bytes]
    """The `RowBatch.times` of those rows, if they have any."""
    probes: ShardProbes | None = None


class HeadEvaluator:
    """Like `Evaluator`, for one label."""

    def __init__(
        self,
        data: DataConfig,
        training: ResolvedTraining,
        plan: SetAsidePlan | None,
        history: Sequence[Statistics],
        label_index: int,
    ) -> None:
        self._data = data
        self._plan = plan
        self._index = label_index
        self._history, self._training = select_checked_head(history, training, label_index)
        self._totals = sum_first_epoch(self._history, training)
        self._has_open_rows = plan is not None and label_index in plan.open_label_indices
        histories = plan.level_histories if plan else ()
        self._base_levels = histories[label_index] if histories else None

    def score_shard(
        self,
        replica: WorkingSet,
        rounds: dict[int, list[HeadSample]],
        probes: dict[int, dict[int, RowBatch]],
    ) -> HeadScores:
        """`rounds` has the samples of all heads by round index, and `probes` is by label index."""
        samples = {index: heads[self._index] for index, heads in rounds.items()}
        batches = {index: sample.rows for index, sample in samples.items() if sample.rows}
        first_index = find_first_checked_round(self._history, self._training)
        checked = [batch for index, batch in batches.items() if index >= first_index]
        scored_probes = None
        if has_level_histories(self._data) and (learner := get_intercept_learner(replica)):
            inherited = probes.get(self._index, {})
            shard_count = self._training.shard_count
            scored_probes = score_probes(learner, inherited, list(batches.values()), shard_count)
        return HeadScores(
            measure_sample_loss(replica, checked) if checked else None,
            score_samples(replica, samples),
            {index: b.times.tobytes() for index, b in batches.items() if b.times is not None},
            scored_probes,
        )

    def has_late_label(self, shards: Sequence[HeadScores]) -> bool:
        """Return whether the first half of the input or more has no positive row."""
        scored_rows = join_rounds([shard.scored_rows for shard in shards], self._training)
        rows = np.frombuffer(scored_rows, SCORED_ROW)
        return len(rows) > 0 and count_unlabeled_rows(rows, self._totals.positive_count) > 0

    def combine_shards(
        self,
        model: Model,
        shards: Sequence[HeadScores],
        holdout_sums: Sequence[Buffer],
        profile: InputProfile,
    ) -> HeadEvaluation:
        """Of several labels, an error names the one that it is about."""
        sums = select_head_sums(holdout_sums, self._index)
        if len(self._data.label_names) == 1:
            return self._evaluate_head(model, shards, sums, profile)
        try:
            self._check_classes()
            head = self._evaluate_head(model, shards, sums, profile)
        except (InvalidInputError, ModelError) as error:
            name = self._data.label_names[self._index]
            message = f"label {name!r}: {error}"
            if isinstance(error, ModelError) and name in list_delayed_labels(self._data):
                message += f". If its events arrive late, raise data.events.{name}.lateness_seconds"
            raise type(error)(message) from None
        if head.metrics.log_loss is None and head.intercept:
            metrics = derive_open_metrics(holdout_sums, self._index, head.intercept.offset)
            return replace(head, open_metrics=metrics) if metrics else head
        return head

    def _evaluate_head(
        self,
        model: Model,
        shards: Sequence[HeadScores],
        sums: Sequence[Buffer],
        profile: InputProfile,
    ) -> HeadEvaluation:
        holdout = sum_totals(sums) if any(shard.scored_rows for shard in shards) else None
        scored_rows = join_rounds([shard.scored_rows for shard in shards], self._training)
        rows = np.frombuffer(scored_rows, SCORED_ROW)
        fit = levels = None
        labeled_rows = rows
        if holdout and holdout.is_shiftable:
            fit, levels, labeled_rows = self._fit_intercept(shards, rows, holdout, profile)
        levels = levels or self._base_levels
        if fit is None and self._plan and self._plan.heads:
            if self._has_open_rows and not self._plan.is_warm_start:
                raise InvalidInputError(
                    "the training rows with a closed window lack a class, so the share of late "
                    "events is unknown; check data.train_range and data.label_cutoff"
                )
            holdout = sum_totals(sums)
            fit = create_inherited_fit(self._plan.heads[self._index].base_offset)
        offset = fit.offset if fit else 0.0
        losses = [shard.sample_loss for shard in shards if shard.sample_loss]
        # If the label starts late, the earlier rows say nothing about the model.
        # It may have memorized the later ones, so the holdout must agree.
        fits_late_label = len(labeled_rows) < len(rows) and all(
            totals is not None and beats_constant(totals, offset)
            for totals in (sum_scored_rows(labeled_rows), holdout)
        )
        # Closed rows are older than what a head has last learned from open ones.
        fits_open_rows = self._has_open_rows and (compute_late_entropy(self._history) or 1) < 1
        if not fits_open_rows:
            check_final_model(losses, self._history, self._training, offset, fits_late_label)
        is_checked = self._training.divergence_check_fraction and not fits_open_rows
        plan = self._plan if is_checked else None
        # A module without an intercept has no scored rows, but its holdout may have logits.
        has_logits = holdout or has_log_loss(losses)
        if has_logits and plan:
            totals = holdout or sum_totals(sums)
            if not fits_late_label:
                check_all_rounds(rows, losses, totals, offset)
            if not plan.has_gate:
                check_holdout_loss(rows, losses, totals, offset)
        if holdout:
            holdout = holdout.shift_logits(offset)
            return HeadEvaluation(derive_metrics(holdout), derive_reliability(holdout), fit, levels)
        bins = model.compute_reliability(sums) if isinstance(model, ProbabilisticModel) else ()
        return HeadEvaluation(model.compute_metrics(sums), bins)

    def _check_classes(self) -> None:
        """After a warm start, a head may have few new rows or none."""
        totals = self._totals
        has_both_classes = 0 < totals.positive_weight_sum < totals.weight_sum
        if not (has_both_classes or (self._plan and self._plan.is_warm_start)):
            raise InvalidInputError(
                f"{totals.row_count} training rows have a closed window and meet any condition, "
                f"and {totals.positive_count} of them are positive, but a head needs both "
                "classes; check data.label, data.train_range and data.label_cutoff"
            )

    def _fit_intercept(
        self,
        shards: Sequence[HeadScores],
        rows: NDArray[Any],
        holdout: LogitTotals,
        profile: InputProfile,
    ) -> tuple[InterceptFit | None, LevelHistory | None, NDArray[Any]]:
        """The last result is `rows` without those that precede a label which starts late."""
        data, plan, training = self._data, self._plan, self._training
        assert plan is not None
        times = None
        history = levels = None
        ratio = None if self._index else plan.forecast_ratio
        if encoded_times := join_rounds([shard.sample_times for shard in shards], training):
            labels = PERIOD_LABELS[self._index].get_value(profile)
            rows, times = sort_by_time(rows, np.frombuffer(encoded_times), labels)
            if probes := [shard.probes for shard in shards if shard.probes]:
                base = self._base_levels or LevelHistory()
                levels = DailyLevels(base, probes, rows, times, self._totals.positive_count)
                delay = get_label_delay_seconds(data, data.label_names[self._index])
                ratio = levels.forecast_ratio(delay) or ratio
                history = levels.create_history()
        start = 0
        if ratio is None and len(rows):
            start = count_unlabeled_rows(rows, self._totals.positive_count)
        facts = LogFacts(
            has_window(data, data.label_names[self._index]),
            None if times is None else select_cell_times(times[start:]),
            ratio,
            any(field.cycle_hour_count > 24 for field in get_features(data).fields),
        )
        fit = fit_intercept(
            rows[start:],
            self._totals.positive_count,
            holdout,
            not data.holdout_fraction,
            (plan.heads[self._index] if plan.heads else plan).class_weight_ratio,
            facts,
        )
        if start and fit and fit.basis == "all rows":
            fit = replace(fit, basis="mature rows")
        if fit and levels and self._has_open_rows:
            fit = levels.follow_open_rows(fit)
        return fit, history, rows[start:]
