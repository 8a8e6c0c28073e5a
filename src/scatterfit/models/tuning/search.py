"""Chooses learning rates, crosses and the epoch count. journal/tuning.md has the evidence.

The defaults stay unless a candidate is clearly better. Every comparison is a function of the rows,
so the choice depends neither on the CPU nor on the number of threads.
"""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import chain, zip_longest
from typing import NamedTuple

import numpy as np

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.kernels.arrays import Floats
from scatterfit.models.tuning.crosses import MAX_CROSS_COUNT, propose_crosses
from scatterfit.models.tuning.trials import BLOCK_COUNT, Candidate, Cross, Gain, Trials

MIN_STANDARD_ERROR_COUNT = 2.5
MIN_RATE_SHARE = 0.002
MIN_EPOCH_SHARE = 0.01
"""A share is a gain divided by that of the model over a constant. This one pays for doubling."""
MAX_RISKED_SHARE = 0.02


class SearchSpace(NamedTuple):
    """A scale of 1 is the default. A setting that is not tuned has only that value."""

    linear_scales: Sequence[float]
    factor_scales: Sequence[float]
    crossed_indices: Sequence[int]
    """The scalar fields that may be members of a cross."""
    min_cross_share: float
    """The share that pays for the cost per row of one cross."""
    epoch_counts: Sequence[int]
    """Ascending, each twice the one before."""
    is_sharded: bool
    """Shards converge more slowly than a trial, so they take epochs for any gain, unless its
    noise could hide a loss of `MAX_RISKED_SHARE`."""
    reductions: Sequence[float] = ()
    """The values of `Candidate.reduction` below 1, descending."""
    is_complete: bool = True
    """Whether the trials have nearly all rows of the input."""

    @property
    def is_empty(self) -> bool:
        """Whether the defaults are the only candidate."""
        settings = self.linear_scales, self.factor_scales, self.crossed_indices, self.epoch_counts
        return max(map(len, settings)) == 1


def search_settings(trials: Trials, space: SearchSpace, executor: Executor) -> Candidate:
    """Return the best candidate that a local search from the defaults finds."""
    return search_head_settings([(trials, space)], executor)[0]


def search_head_settings(
    heads: Sequence[tuple[Trials, SearchSpace]], executor: Executor
) -> list[Candidate]:
    """Like `search_settings` for each head. All candidates have the crosses of all heads."""
    searches = [_Search(trials, space, executor) for trials, space in heads]
    candidates = [search.add_crosses(search.adjust_rates(search.start)) for search in searches]
    ranked_crosses = zip_longest(*(candidate.crosses for candidate in candidates))
    distinct_crosses = dict.fromkeys(filter(None, chain.from_iterable(ranked_crosses)))
    crosses = tuple(distinct_crosses)[:MAX_CROSS_COUNT]
    return [
        search.reduce_rates(search.add_epochs(search.replace_crosses(candidate, crosses)))
        for search, candidate in zip(searches, candidates, strict=True)
    ]


def search_count_settings(
    heads: Sequence[tuple[Trials, SearchSpace]], executor: Executor
) -> list[Candidate]:
    """Like `search_head_settings`, for counts, which may gain only after many epochs."""
    searches = [_Search(trials, space, executor) for trials, space in heads]
    return [
        search.select_epochs(search.adjust_rates(search.select_epochs(search.start)))
        for search in searches
    ]


def compile_kernels() -> None:
    """Compile what the function that submits a scheduled job needs for tuning."""
    rows = RowBatch(np.zeros(BLOCK_COUNT, np.float32), np.zeros((BLOCK_COUNT, 2), np.uint32))
    trials = Trials(ModelConfig(), TrainingConfig(), InputSummary(2, 0, BLOCK_COUNT, 0.5), rows)
    with ThreadPoolExecutor(1) as executor:
        search_settings(trials, SearchSpace([1], [1], [0, 1], 0, [1], False), executor)


def _is_clear_loss(gain: Gain) -> bool:
    return gain.total < -MIN_STANDARD_ERROR_COUNT * gain.standard_error


class _Search:
    def __init__(self, trials: Trials, space: SearchSpace, executor: Executor) -> None:
        self._trials = trials
        self._space = space
        self._executor = executor
        self._logits: dict[Candidate, Floats | None] = {}
        self.start = Candidate(epoch_count=space.epoch_counts[0])

    def adjust_rates(self, current: Candidate) -> Candidate:
        """Change one rate at a time, for as long as that gains."""
        while True:
            # Small factors can stay near 0 at twice their rate, and grow at four times.
            scales = [(0.5, 1), (2, 1), (1, 0.5), (1, 2), (1, 4)]
            neighbors = self._scale_rates(current, scales)
            best = self._select_best(current, neighbors, lambda _: MIN_RATE_SHARE)
            if best == current:
                return current
            current = best

    def add_crosses(self, current: Candidate) -> Candidate:
        """Return `current`, or a candidate with crosses and learning rates that suit them."""
        # Raised rates hide what a cross would learn better, and add noise to the errors.
        logits = self._logits[Candidate(epoch_count=current.epoch_count)]
        space = self._space
        if logits is None or len(space.crossed_indices) < 2:
            return current
        min_gain = space.min_cross_share * self._trials.measure_improvement(logits, 1)
        crosses = propose_crosses(
            self._trials, logits, space.crossed_indices, min_gain, self._executor
        )
        if not crosses:
            return current

        def compute_price(candidate: Candidate) -> float:
            return space.min_cross_share * len(candidate.crosses)

        counts = sorted({(len(crosses) + 1) // 2, len(crosses)})
        # With crosses, the factors may need less than the rate that had to replace them.
        starts = dict.fromkeys([current, current._replace(factor_scale=1.0)])
        options = [start._replace(crosses=crosses[:count]) for start in starts for count in counts]
        best = self._select_best(current, options, compute_price)
        return current if best == current else self.adjust_rates(best)

    def replace_crosses(self, current: Candidate, crosses: tuple[Cross, ...]) -> Candidate:
        """Return a candidate with `crosses` and learning rates that suit them."""
        if crosses == current.crosses:
            return current
        return self.adjust_rates(current._replace(crosses=crosses))

    def add_epochs(self, current: Candidate) -> Candidate:
        """Double the epochs for as long as that gains on unseen rows."""
        for epoch_count in self._space.epoch_counts[1:]:
            doubled = current._replace(epoch_count=epoch_count)
            options = self._scale_rates(doubled, [(1, 1), (1, 0.5)])
            if self._space.is_sharded:
                best = self._select_best(current, options, lambda _: 0, MAX_RISKED_SHARE)
            else:
                best = self._select_best(current, options, lambda _: MIN_EPOCH_SHARE)
            if best == current:
                break
            current = best
        return current

    def select_epochs(self, current: Candidate) -> Candidate:
        """Return the best of all epoch counts."""
        options = [current._replace(epoch_count=count) for count in self._space.epoch_counts]
        return self._select_best(current, options, lambda _: 0, MAX_RISKED_SHARE)

    def reduce_rates(self, current: Candidate) -> Candidate:
        """If `current` has one epoch and is worse than a constant, return it with a `reduction`.

        Its parameters then fit more label noise than signal, so the gain need not be clear.
        See journal/bugs/noise-fields-give-worse-than-constant.md.
        """
        trials, space = self._trials, self._space
        may_reduce = space.reductions and current.epoch_count == 1
        if not (may_reduce and self._is_worse_than_constant(current)):
            return current
        options = [current._replace(reduction=reduction) for reduction in (1.0, *space.reductions)]
        self._run_trials(options)
        gains = {
            option: trials.compare_with_constant(logits, trials.first_scored_block)
            for option in options
            if (logits := self._logits[option]) is not None
        }
        if space.is_complete:
            return max(gains, key=lambda option: gains[option].total)
        # More rows may reveal a signal, which would need the highest of these rates.
        return next(
            (key for key, gain in gains.items() if not _is_clear_loss(gain)), list(gains)[-1]
        )

    def _is_worse_than_constant(self, candidate: Candidate) -> bool:
        """Blocks give no credit for a drift or for short-lived ids, unlike the progressive loss."""
        trials = self._trials
        self._run_trials([candidate])
        logits = self._logits[candidate]
        return (
            logits is not None
            and not trials.measure_improvement(logits, trials.first_scored_block)
            and trials.measure_centered_gain(logits, trials.first_scored_block).total < 0
            and trials.measure_progressive_gain(candidate) < 0
        )

    def _run_trials(self, candidates: Iterable[Candidate]) -> None:
        missing = [candidate for candidate in candidates if candidate not in self._logits]
        results = self._executor.map(self._trials.compute_logits, missing)
        self._logits.update(zip(missing, results, strict=True))

    def _scale_rates(
        self, origin: Candidate, scales: Iterable[tuple[float, float]]
    ) -> list[Candidate]:
        """Return `origin` with each pair of a linear and a factor multiple within the space."""
        pairs = ((origin.linear_scale * a, origin.factor_scale * b) for a, b in scales)
        return [
            origin._replace(linear_scale=linear_scale, factor_scale=factor_scale)
            for linear_scale, factor_scale in pairs
            if linear_scale in self._space.linear_scales
            and factor_scale in self._space.factor_scales
        ]

    def _select_best(
        self,
        current: Candidate,
        options: Sequence[Candidate],
        compute_price: Callable[[Candidate], float],
        risked_share: float = 0,
    ) -> Candidate:
        """Return the option whose clear gain exceeds its price, a share, by most, or `current`."""
        trials = self._trials
        self._run_trials((current, *options))
        old = self._logits[current]
        if old is None:
            return current
        has_one_epoch = all(option.epoch_count == 1 for option in options)
        first_block = trials.first_scored_block if has_one_epoch else BLOCK_COUNT - 1
        improvement = trials.measure_improvement(old, first_block)
        surpluses = {current: 0.0}
        for option in options:
            if (new := self._logits[option]) is not None:
                gain = trials.measure_gain(old, new, first_block)
                lower_bound = gain.total - MIN_STANDARD_ERROR_COUNT * gain.standard_error
                if lower_bound > -risked_share * improvement:
                    surpluses[option] = gain.total - compute_price(option) * improvement
        return max(surpluses, key=surpluses.__getitem__)
