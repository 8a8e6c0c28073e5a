"""The gate tells a weekend, and the end of a sale, from lost clicks and labels without signal."""

import asyncio
from functools import partial

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.core.metrics import Metrics
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.training_inputs import list_input_failures
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import record_success
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import submit_job
from tests.nightly.idle_nights import IdlePlatform, create_job, draw_times, get_date, write_rows
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import commit_result

SALE = [1, 1, 1, 1, 1.3, 1.6, 2, 2]
FEW_MODELS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a weekend")
WEEKS = [1, 1, 1, 1, 1, 0.6, 0.6] * 2 + [1]


async def compare_rates(holdout_count, *runs):
    counts = [(await run.find_latest_commit()).manifest.history[0].positive_count for run in runs]
    return Comparison(*(Metrics(0.4, 0.8, 0.75, count / holdout_count) for count in counts))


async def list_last_failures(factors, has_closed_holdout):
    """Each night's training rows and holdout have one of `factors` times the usual click rate."""
    connection = Connection(IdlePlatform())
    job = create_job(train="logs/dt={date-1}")
    for day, factor in enumerate(factors):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
        run = await submit_job(connection, scatterfit.load_job(job, get_date(day + 1)))
        count = round(10_000 * factor)
        await commit_result(run, row_count=50_000, positive_count=count)
        await record_success(run, await find_latest_control(run), "worker", 0.0)
        if day == len(factors) - 1 and not has_closed_holdout:
            registry = Registry(run.client, run.spec.buckets, "job")
            return await list_input_failures(run, registry, day, ["label"])
        failures = (await promote_run(run, partial(compare_rates, count), 0.0)).failures
        assert day == len(factors) - 1 or not failures
    return failures


@pytest.mark.parametrize("has_closed_holdout", [True, False])
@pytest.mark.parametrize(
    ("factors", "is_refused"),
    [
        pytest.param([*SALE, 1], False, id="end of a sale"),
        pytest.param([1, 1, 1, 1, 0.7, 0.5, 1], False, id="end of a holiday"),
        pytest.param([*SALE[2:], 1], False, id="end of an early sale", marks=FEW_MODELS),
        pytest.param([*SALE, 0.5], True, id="lost clicks after a sale"),
        pytest.param([1, 1, 1, 0.5], True, id="lost clicks"),
        pytest.param([*WEEKS, 0.5], True, id="lost clicks at the level of weekends"),
        pytest.param([0.6, 0.6, 1, 0.5], True, id="lost clicks after a first weekend"),
        pytest.param([0.6, 0.6, *WEEKS[:8], 0.5], True, id="lost clicks after two weekends"),
        pytest.param([0.6, 0.6, 0.6, 1, 1, 0.5], True, id="lost clicks after a long weekend"),
        pytest.param([1, 1.5, 2, 2, 2, 2, 1], True, id="lost clicks after a lasting rise"),
    ],
)
def test_step_passes_only_back_to_the_usual_rate(factors, is_refused, has_closed_holdout):
    failures = asyncio.run(list_last_failures(factors, has_closed_holdout))
    assert ["max_incumbent_calibration_ratio" in text for text in failures] == [True] * is_refused


def write_weak_rows(path, seed, rate_factor=1.0, is_shuffled=False):
    random = np.random.default_rng(seed)
    sites = random.integers(20, size=60_000)
    rates = rate_factor * 0.1 * np.exp(np.linspace(-0.6, 0.6, 20))[sites]
    labels = random.random(len(sites)) < (random.permutation(rates) if is_shuffled else rates)
    pd.DataFrame({"label": labels, "user": sites.astype(str)}).to_parquet(path)


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_level_of_a_weekend_does_not_count_as_a_lack_of_signal(is_shuffled):
    platform = ToyPlatform()
    for day in range(2):
        write_weak_rows(f"train{day}", day)
        write_weak_rows(f"holdout{day}", 2 + day, 0.7 if day else 1.0, is_shuffled and day)
        job = create_job(train=f"train{day}", holdout=f"holdout{day}") | {"date": get_date(day)}
        result = scatterfit.train(job, platform=platform)
    assert result.metrics.normalized_entropy > 0.99
    assert result.promotion.is_promoted != is_shuffled
    assert (
        any("max_normalized_entropy" in text for text in result.promotion.failures) == is_shuffled
    )
