"""Chooses the shard count. It changes the bits, so no property of the platform plays a part."""

import dataclasses
import math
from collections.abc import Callable

from msgspec.structs import replace

from scatterfit.config.job import LimitsConfig, ResolvedJob, WorkersConfig
from scatterfit.models.interface.family import load_family
from scatterfit.planner.choice import (
    SHARD_COUNTS,
    Candidate,
    filter_by_limits,
    predict_memory_sizes,
)
from scatterfit.planner.environment import LAMBDA_ENVIRONMENT, Environment
from scatterfit.planner.inputs import InputProfile

MIN_ROWS_PER_SHARD = 2_000_000
"""Shards with fewer rows learn worse."""
SEARCH_RATIO = 2
"""The search continues up to this multiple of the best count, or twice as far beyond a limit."""
QUALITY_EXPONENT = 5
"""1% more of a network's gain is worth this many percent of the price."""
SLOW_ENVIRONMENT = dataclasses.replace(LAMBDA_ENVIRONMENT, deadline_margin=1.15)
MAX_SLACK_PRICE_RATIO = 1.5
"""What a job on a fast CPU pays at most for shards that meet the deadline on a slow one.
To avoid a small delay, it pays no more than the factor by which that exceeds the margin."""


def choose_shard_count(resolve_job: Callable[[int], ResolvedJob], inputs: InputProfile) -> int:
    """Return the count with the lowest price on Lambda, with one worker for each shard.

    `resolve_job` returns the job for a shard count.
    """
    slow_search = _Search(resolve_job, inputs, SLOW_ENVIRONMENT)
    slow = slow_search.find_best()
    slow_count = slow.job.training.shard_count
    if slow.prediction.total_seconds < slow.job.limits.deadline_seconds / 2:
        return slow_count  # The deadline has added no shard.
    search = _Search(resolve_job, inputs, Environment())
    best = search.find_best()
    price = _get_adjusted_price(search.select_best(search.list_candidates(slow_count)))
    is_within_limits = max(slow.list_utilizations(SLOW_ENVIRONMENT)) <= 1
    best_count = best.job.training.shard_count
    delayed = slow_search.select_best(slow_search.list_candidates(best_count))
    *_, deadline_fraction, margin_fraction = delayed.list_utilizations(SLOW_ENVIRONMENT)
    is_small_delay = deadline_fraction <= SLOW_ENVIRONMENT.deadline_margin
    max_ratio = margin_fraction if is_small_delay else MAX_SLACK_PRICE_RATIO
    if is_within_limits and price <= max_ratio * _get_adjusted_price(best):
        return slow_count
    return best_count


@dataclasses.dataclass(frozen=True)
class _Search:
    resolve_job: Callable[[int], ResolvedJob]
    inputs: InputProfile
    environment: Environment

    def find_best(self) -> Candidate:
        """Shards get fewer than `MIN_ROWS_PER_SHARD` only if no function can run larger ones."""
        max_count = max(1, math.ceil(self.inputs.summary.row_count / MIN_ROWS_PER_SHARD))
        candidates: list[Candidate] = []
        for count in (count for count in SHARD_COUNTS if count <= max_count):
            candidates += self.list_candidates(count)
            best = self.select_best(candidates)
            exceeds_limit = max(best.list_utilizations(self.environment)) > 1
            if count >= best.job.training.shard_count * SEARCH_RATIO * (1 + exceeds_limit):
                break  # Further shards only add requests and waiting.
        for larger_count in () if best.fits_function else (n for n in SHARD_COUNTS if n > count):
            if (larger := self.select_best(self.list_candidates(larger_count))).fits_function:
                return larger
        return best

    def list_candidates(self, shard_count: int) -> list[Candidate]:
        """Ignore `[workers]` and a cost limit below the default, which must not change the bits."""
        job = self.resolve_job(shard_count)
        max_cost_usd = max(job.limits.max_cost_usd, LimitsConfig().max_cost_usd)
        limits = replace(job.limits, max_cost_usd=max_cost_usd)
        job = replace(job, workers=WorkersConfig(), limits=limits)
        return predict_memory_sizes(job, shard_count, self.inputs, self.environment)

    def select_best(self, candidates: list[Candidate]) -> Candidate:
        return min(filter_by_limits(candidates, self.environment), key=_get_adjusted_price)


def _get_adjusted_price(candidate: Candidate) -> float:
    """The price rises with the gain that a network loses on its shards."""
    retained_gain = load_family(candidate.job.model).estimate_retained_gain(candidate.job.training)
    return candidate.price / retained_gain**QUALITY_EXPONENT
