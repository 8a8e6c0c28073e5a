"""Runs of clicks, which the exact counts find wherever they are."""

import numpy as np
import pyarrow as pa
import pytest

from scatterfit.data.row_order import SPREAD_SUBGROUP
from tests.data.inspection.test_order_choice import read_rounds
from tests.data.order.helpers import apply_revision
from tests.data.sampling import test_sample_coverage
from tests.data.sampling.test_sample_coverage import (
    CONFIG,
    ENCODERS,
    ORDER_CHOICE,
    SAMPLING,
    generate_table,
    inspect_tables,
    list_round_rates,
)

large_input = test_sample_coverage.large_input


def inspect_and_count(tables, encoding, config=CONFIG):
    """Like `inspect_tables`, with the dataset after a possible restart."""
    inspection = inspect_tables(tables, encoding, config)
    source = inspection.sampler.source
    return inspection._replace(dataset=apply_revision(inspection.dataset, source))


def inspect_late_file(click_rate):
    parts = [generate_table(300_000, 0.005), generate_table(1000, click_rate)]
    return inspect_and_count({f"part-{i}": part for i, part in enumerate(parts)}, "csv").dataset


@pytest.mark.parametrize("click_rate", [0.3, 0.9])
def test_impure_late_file_is_mixed(large_input, click_rate):
    assert inspect_late_file(click_rate).order.is_mixed


def test_run_with_a_low_rate_is_mixed_if_clicks_are_rare(large_input):
    parts = [
        generate_table(280_000, 0.003),
        generate_table(5000, 0.06),
        generate_table(9000, 0.003),
    ]
    table = pa.concat_tables(parts)
    rates = list_round_rates(inspect_and_count({"part": table}, "csv"))
    assert rates == pytest.approx([table["clicked"].to_numpy().mean()] * 5, rel=0.2)


def test_short_final_run_of_clicks_is_accepted(large_input):
    table = pa.concat_tables([generate_table(400_000, 0.1), generate_table(260, 1)])
    assert not inspect_and_count({"part": table}, "csv").dataset.order.is_mixed


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize("click_rate", [0.3, 1])
def test_final_run_is_followed_across_files(large_input, monkeypatch, encoding, click_rate):
    monkeypatch.setattr(f"{test_sample_coverage.SAMPLING}.SAMPLE_COUNT", 32)
    # In so small an input, a random sample can hit the run too.
    monkeypatch.setattr(f"{ORDER_CHOICE}.are_labels_sorted", lambda labels: False)
    table = pa.concat_tables([generate_table(600_000, 0.005), generate_table(9000, click_rate)])
    tables = {f"part-{i}": table.slice(i * 101_000, 101_000) for i in range(7)}
    inspection = inspect_and_count(tables, encoding)
    assert inspection.dataset.size > 500_000
    rounds = [labels for labels, _ in read_rounds(inspection.dataset, inspection.sampler.source, 5)]
    clicks = table["clicked"].to_numpy()
    assert (sum(map(len, rounds)), sum(map(sum, rounds))) == (len(clicks), clicks.sum())
    assert list(map(np.mean, rounds)) == pytest.approx([clicks.mean()] * 5, rel=0.3)


@pytest.mark.parametrize("click_rate", [0.3, 0.9])
def test_impure_late_clicks_of_a_small_input_are_spread(click_rate):
    table = pa.concat_tables([generate_table(200_000, 0.01), generate_table(2000, click_rate)])
    inspection = inspect_and_count({"part": table}, "csv")
    assert inspection.dataset.order.spreads_runs
    expected_rate = table["clicked"].to_numpy().mean()
    assert list_round_rates(inspection) == pytest.approx([expected_rate] * 5, rel=0.15)


@pytest.mark.parametrize("click_rate", [0.001, 0.02, 0.1, 0.3])
@pytest.mark.parametrize("final_factor", [0, 1, 2])
def test_ordinary_change_of_the_final_click_rate_keeps_file_order(click_rate, final_factor):
    rates = click_rate * np.where(np.arange(20_000) < 19_000, 1, final_factor)
    for seed in range(5):
        table = generate_table(len(rates), rates, seed)
        assert not inspect_and_count({"part": table}, "csv").dataset.order.is_mixed


@pytest.mark.parametrize("is_large", [False, True])
def test_impure_clicks_before_the_end_are_mixed(request, is_large):
    if is_large:
        request.getfixturevalue("large_input")
    parts = [generate_table(180_000, 0.01), generate_table(2000, 0.3), generate_table(9000, 0.01)]
    table = pa.concat_tables(parts)
    rates = list_round_rates(inspect_and_count({"part": table}, "csv"))
    assert rates == pytest.approx([table["clicked"].to_numpy().mean()] * 5, rel=0.15)


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("late_name", ["2026-03-05/late", "2026-03-06/late"])
@pytest.mark.parametrize("click_rate", [0.3, 1])
def test_final_run_is_spread_over_all_dates(request, is_large, late_name, click_rate):
    if is_large:
        request.getfixturevalue("large_input")
    tables = {f"2026-03-0{day}/a": generate_table(40_000, 0.01, day) for day in range(1, 6)}
    tables[late_name] = generate_table(round(900 / click_rate), click_rate)
    rate = pa.concat_tables(tables.values())["clicked"].to_numpy().mean()
    assert list_round_rates(inspect_and_count(tables, "csv")) == pytest.approx([rate] * 5, rel=0.15)


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("layout", ["last date sorted", "appended to each date"])
def test_clicks_of_their_own_date_stay_within_it(request, is_large, layout):
    if is_large:
        request.getfixturevalue("large_input")
    days = [generate_table(40_000, 0.02, day) for day in range(5)]
    if layout == "last date sorted":
        days[-1] = days[-1].sort_by("clicked")
    else:
        days = [pa.concat_tables([day, generate_table(500, 1)]) for day in days]
    tables = {f"2026-03-0{index}/a": day for index, day in enumerate(days, 1)}
    order = inspect_and_count(tables, "csv").dataset.order
    assert order.interleaves_labels or order.spreads_runs
    assert order.file_periods == (0, 1, 2, 3, 4)
    assert SPREAD_SUBGROUP not in [subgroup for _, subgroup, _ in order.ranges]


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("layout", ["{0}/2026-03-0{1}", "dt=2026-03-0{1}/region={0}/a"])
def test_final_run_is_spread_over_dates_that_recur(request, layout, is_large):
    if is_large:
        request.getfixturevalue("large_input")
    names = sorted(layout.format(region, day) for region in "ab" for day in range(1, 6))
    tables = {name: generate_table(20_000, 0.01, seed) for seed, name in enumerate(names)}
    tables[names[-1]] = pa.concat_tables([tables[names[-1]], generate_table(3000, 0.3)])
    rate = pa.concat_tables(tables.values())["clicked"].to_numpy().mean()
    assert list_round_rates(inspect_and_count(tables, "csv")) == pytest.approx([rate] * 5, rel=0.15)


def test_final_run_keeps_the_dates_of_short_lived_partitions():
    names = [f"date=2026-03-0{1 + batch // 2}/batch={batch}/a" for batch in range(6)]
    tables = {name: generate_table(20_000, 0.01, seed) for seed, name in enumerate(names)}
    tables[names[-1]] = pa.concat_tables([tables[names[-1]], generate_table(3000, 0.3)])
    assert inspect_and_count(tables, "csv").dataset.order.file_periods == (0, 0, 1, 1, 2, 2)


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize("layout", ["appended", "inner file", "impure file"])
def test_late_clicks_are_spread_over_the_rounds(large_input, encoding, layout):
    timely = generate_table(300_000, 0.005)
    late = generate_table(500, 0.9 if layout == "impure file" else 1)
    parts = [timely, late, generate_table(1000, 0.005)]
    if layout == "appended":
        parts = [timely, pa.concat_tables([timely, late])]
    inspection = inspect_and_count({f"part-{i}": part for i, part in enumerate(parts)}, encoding)
    rate = np.mean(pa.concat_tables(parts)["clicked"].to_numpy())
    assert inspection.dataset.order.interleaves_labels
    assert list_round_rates(inspection) == pytest.approx([rate] * 5, rel=0.15)


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize("direction", ["ascending", "descending"])
def test_rare_sorted_labels_are_interleaved(large_input, encoding, direction):
    table = generate_table(400_000, 0.0005).sort_by([("clicked", direction)])
    tables = {f"part-{index}": table.slice(index * 20_000, 20_000) for index in range(20)}
    inspection = inspect_and_count(tables, encoding)
    rate = table["clicked"].to_numpy().mean()
    assert inspection.dataset.summary.positive_rate == pytest.approx(rate)
    assert list_round_rates(inspection) == pytest.approx([rate] * 5, rel=0.3)


@pytest.mark.parametrize("click_rate", [0.7, 1])
def test_a_final_burst_of_clicks_does_not_cause_a_refusal(large_input, click_rate):
    table = pa.concat_tables([generate_table(200_000, 0.02), generate_table(150, click_rate)])
    assert not inspect_and_count({"part": table}, "csv").dataset.order.is_mixed


@pytest.mark.parametrize("first_clicked_ad", [0, 20])
def test_an_ad_with_a_high_click_rate_does_not_cause_a_refusal(monkeypatch, first_clicked_ad):
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", 500_000)
    monkeypatch.setattr(f"{ORDER_CHOICE}.MAX_RESIDENT_SIZE", 0)
    ads = np.arange(300_000) // 1500
    rates = np.where(ads == 100, 0.65, 0.02) * (ads >= first_clicked_ad)
    table = generate_table(len(ads), rates, ad=ads)
    order = inspect_and_count({"part": table}, "csv").dataset.order
    assert order.shuffles_blocks
    assert not order.interleaves_labels


def test_a_small_file_of_clicks_does_not_cause_a_refusal(large_input):
    table = generate_table(200_000)
    inspection = inspect_and_count({"a": table, "b": generate_table(200, 1), "c": table}, "gzip")
    assert not inspection.dataset.order.is_mixed


@pytest.mark.parametrize("encoding", ENCODERS)
def test_clicks_in_the_middle_of_a_very_large_file_are_found(large_input, encoding):
    parts = [generate_table(400_000, 0.005), generate_table(260, 1), generate_table(9000, 0.005)]
    table = pa.concat_tables(parts)
    assert not inspect_tables({"part": table}, encoding).dataset.order.is_mixed
    rates = list_round_rates(inspect_and_count({"part": table}, encoding))
    assert rates == pytest.approx([table["clicked"].to_numpy().mean()] * 5, rel=0.2)
