"""A conversion head trains on open rows, and along a chain on each part of a window once."""

import asyncio
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.data.labels.flags import select_head
from scatterfit.data.labels.intervals import MAX_LEVEL, decode_intervals, mark_trained_intervals
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.local import run_join
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import read_run
from scatterfit.service.connection import Connection
from tests.platforms.test_toy_platform import ToyPlatform
from tests.streams import (
    DAY,
    START,
    WINDOW_SECONDS,
    create_data,
    draw_conversion_delays,
    generate_rows,
)

LABELS = ["clicked", "converted"]


def generate_delayed_rows(row_count, day_count):
    rows = generate_rows(row_count, day_count)
    rows["conversion_ts"] = rows.ts + pd.to_timedelta(draw_conversion_delays(rows), "s")
    return rows.assign(arrival_day=(rows.ts - START).dt.days, weight=1 + rows.id % 3)


def write_streams(rows, day, upload_hours=20):
    """Write the records that have arrived before `day`. Some ads upload their conversions late."""
    Path("rows").mkdir(exist_ok=True)
    for arrival_day, part in rows[rows.arrival_day < day].groupby("arrival_day"):
        part.drop(columns=[*LABELS, "conversion_ts"]).to_parquet(f"rows/{arrival_day}")
    for name, column in zip(LABELS, ("ts", "conversion_ts"), strict=True):
        end_times = START + day * DAY
        if name == "converted":
            end_times -= pd.to_timedelta((rows.ad % 3 == 0) * upload_hours, "h")
        events = rows[rows[name] & (rows[column] <= end_times)]
        events[["id", column]].rename(columns={column: "ts"}).to_parquet(name)


def create_job(day, training=(), lateness_hours=24, **keys):
    keys = {"train_range": ["{date-15}", "{date-1}"], "label_cutoff": "{date}"} | keys
    keys |= {"holdout_range": ["{date-1}", "{date}"], "conditional_labels": {LABELS[1]: LABELS[0]}}
    data = create_data("rows", {name: name for name in LABELS}, LABELS, **keys)
    data["events"]["converted"]["lateness_seconds"] = 3600 * lateness_hours
    return {
        "date": (START + day * DAY).date(),
        "data": data,
        "model": {"type": "deepfm", "parameter_count": 100_000},
        "training": {"tune": False} | dict(training),
    }


def read_trained_intervals(platform, result):
    """Return the intervals of a run's conversion head, with each row's id."""
    run = asyncio.run(read_run(Connection(platform).client, platform.buckets, result.run_id))
    inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
    inputs = inputs.replace_files(lambda file: replace(file, bucket="", key=""))
    train = inputs.train
    source = run_join(inputs.join, train.config, train.files, LocalStorage())
    reader = RangeReader(train.files, train.request, source)
    frames = []
    for part in list_whole_ranges(train.files):
        for batch in reader.read_range(part):
            if (rows := select_head(batch, 1, has_open_rows=True)).row_count:
                columns = {
                    "start_levels": 0,
                    "end_levels": MAX_LEVEL,
                    "has_events": rows.labels > 0,
                }
                if rows.label_intervals is not None:
                    columns = decode_intervals(rows.label_intervals[:, 0])._asdict()
                    columns["is_trained"] = mark_trained_intervals(rows.label_intervals[:, 0])
                frames.append(
                    pd.DataFrame({"id": np.int64(rows.times % 1e6), "is_trained": True} | columns)
                )
    return pd.concat(frames).query("is_trained")


@pytest.mark.parametrize("seed", range(6))
def test_random_chain_trains_each_interval_and_each_event_once(seed, monkeypatch):
    """Rows arrive late, nights are skipped, and the first ones may be of an earlier release."""
    random = Random(seed)
    rows = generate_delayed_rows(16_000, 16)
    # An event in the last day of its window would miss the night that closes its row.
    rows["conversion_ts"] = rows.conversion_ts.clip(upper=rows.ts + 5 * DAY)
    for name in ("ts", "conversion_ts"):  # The fraction of a row's second is its id.
        rows[name] += pd.to_timedelta(rows.id, "us")
    rows["arrival_day"] += np.random.default_rng(seed).choice(3, len(rows), p=[0.8, 0.1, 0.1])
    days = sorted(random.sample(range(9, 17), 4))
    platform = ToyPlatform()
    nights = []
    for index, day in enumerate(days):
        write_streams(rows, day)
        training = {"shard_count": random.choice([1, 2]), "round_count": 3}
        job = create_job(day, training, 24 if index == 3 else random.choice([24, 24, 40, 168]))
        job["workers"] = {"update": "working-sets"} if seed % 2 else {}
        job["registry"] = {"min_row_ratio": 0, "max_log_loss_ratio": 1.1}
        with monkeypatch.context() as patch:
            if index < seed % 3:
                patch.setattr(
                    "scatterfit.service.submission.joining.list_delayed_labels", lambda _: []
                )
            expected = scatterfit.train_reference(job, platform=platform)
            result = scatterfit.train(job, platform=platform)
        assert result.model_digest == expected.model_digest
        assert result.promotion.is_promoted, result.promotion.failures
        assert (result.warm_start_run is None) == (index == 0)
        nights.append(read_trained_intervals(platform, result))

    intervals = pd.concat(nights, ignore_index=True)
    parts = intervals.groupby("id")
    trained = parts.agg({"end_levels": "last", "has_events": "sum"})
    had_event = parts.has_events.cumsum() > intervals.has_events
    starts = parts.end_levels.shift(fill_value=0)
    assert (intervals.has_earlier_events == had_event)[intervals.start_levels > 0].all()
    np.testing.assert_array_equal(intervals.start_levels, starts)
    cutoff = START + (days[-1] - 1) * DAY
    ages = (cutoff - rows.ts).dt.total_seconds() / WINDOW_SECONDS["converted"]
    ages[ages >= 6 / 7] = 1
    rows = rows[rows.clicked & (rows.arrival_day < days[-1]) & (ages >= 1 / 64)]
    ages = ages[rows.index]
    np.testing.assert_array_equal(trained.index, rows.id)
    np.testing.assert_allclose(trained.end_levels, MAX_LEVEL * np.sqrt(ages), atol=1)
    has_events = rows.converted & ((rows.conversion_ts <= cutoff) | (ages == 1))
    np.testing.assert_array_equal(trained.has_events, has_events)


def measure_calibrations(rows):
    """Return the mean prediction of the export over the true rate, for short and long delays."""
    rows = rows[rows.clicked]
    predictions = scatterfit.load_model("model").predict(rows, label="converted")
    sums = rows.assign(predicted=predictions).groupby(rows.ad // 2 % 2)[["predicted", "rate"]].sum()
    return (sums.predicted / sums.rate).to_numpy()


def generate_changing_rows(row_count, day_count, change_day):
    """From `change_day` on, each site is replaced by a new one, whose conversion rate differs."""
    rows = generate_delayed_rows(row_count, day_count)
    is_new = rows.ts >= START + change_day * DAY
    rows["rate"] = np.where((rows.site % 2 == 0) ^ is_new, 0.6, 0.2)
    rows["site"] += 30 * is_new
    is_drawn = np.random.default_rng(1).random(row_count) < rows.rate
    return rows.assign(converted=rows.clicked & is_drawn)


@pytest.mark.parametrize(
    ("training", "keys"),
    [
        ({"shard_count": 1}, {}),
        ({"shard_count": 3, "negative_sampling_rate": 0.5}, {"shuffle": True}),
        ({"shard_count": 2}, {"weight": "weight", "weight_kind": "importance"}),
    ],
)
def test_new_sites_are_learned_from_open_rows(training, keys):
    rows = generate_changing_rows(150_000, 14, 8)
    write_streams(rows, 14, upload_hours=0)
    result = scatterfit.train_reference(create_job(14, training, **keys), "model")
    last_day = rows[rows.ts >= START + 13 * DAY]
    for _, sites in last_day.groupby("rate"):
        np.testing.assert_allclose(measure_calibrations(sites), 1, atol=0.1)

    label = result.labels["converted"]
    selected = rows[rows.ts < START + 13 * DAY]
    assert label.immature_row_count == (selected.ts > START + 7 * DAY).sum()
    has_events = rows.converted & (rows.conversion_ts <= START + 14 * DAY)
    assert label.positive_count == has_events[selected.index].sum()
    assert label.has_open_metrics
    assert not result.labels["clicked"].has_open_metrics
    holdout = last_day[last_day.clicked]
    ages = (START + 14 * DAY - holdout.ts).dt.total_seconds()
    holdout = holdout[ages >= WINDOW_SECONDS["converted"] / 64]
    means = 3600 * np.where(holdout.ad // 2 % 2, 60, 6)
    shares = np.expm1(-ages[holdout.index] / means) / np.expm1(-WINDOW_SECONDS["converted"] / means)
    predictions = scatterfit.load_model("model").predict(holdout, label="converted") * shares
    losses = -np.log(np.where(has_events[holdout.index], predictions, 1 - predictions))
    weights = holdout.weight if "weight" in keys else None
    assert label.metrics.log_loss == pytest.approx(np.average(losses, weights=weights), rel=0.01)
    assert label.metrics.calibration == pytest.approx(1, abs=0.1)


def test_chain_learns_new_sites_before_their_rows_close():
    rows = generate_changing_rows(150_000, 14, 9)
    platform = ToyPlatform()
    for day in (10, 11, 12, 13, 14):
        write_streams(rows, day)
        result = scatterfit.train(create_job(day) | {"registry": {}}, "model", platform=platform)
        assert result.promotion.is_promoted, result.promotion.failures
        assert result.labels["converted"].has_open_metrics
    for _, sites in rows[rows.ts >= START + 13 * DAY].groupby("rate"):
        np.testing.assert_allclose(measure_calibrations(sites), 1, atol=0.15)
    np.testing.assert_allclose(measure_calibrations(rows[rows.ad % 3 == 0]), 1, atol=0.1)


def test_few_closed_rows_suffice_and_none_are_refused():
    rows = generate_changing_rows(100_000, 8, 8)
    write_streams(rows, 8)
    job = create_job(8, train_range=[str(START + 0.9 * DAY), "{date-1}"])
    scatterfit.train_reference(job, "model")
    np.testing.assert_allclose(measure_calibrations(rows), 1, atol=0.2)
    with pytest.raises(InvalidInputError, match=r"closed|open"):
        scatterfit.train_reference(create_job(8, train_range=[str(START + 1.1 * DAY), "{date-1}"]))


def test_change_within_the_open_window_neither_fails_a_night_nor_shifts_other_ads():
    rows = generate_changing_rows(150_000, 15, 99)
    is_changed = rows.ad % 2 == 1
    has_fallen = is_changed & (rows.ts >= START + 9 * DAY)
    rows["converted"] &= ~has_fallen | (rows.id % 10 == 0)
    platform = ToyPlatform()
    for day in range(10, 16):
        write_streams(rows, day, upload_hours=0)
        result = scatterfit.train(create_job(day) | {"registry": {}}, "model", platform=platform)
        assert result.promotion, result.reason
        assert result.promotion.is_promoted, result.promotion.failures
    np.testing.assert_allclose(measure_calibrations(rows[~is_changed]), 1, atol=0.2)
    assert (measure_calibrations(rows[is_changed]) < 0.25).all()


def test_delay_of_a_new_ad_is_not_learned_as_its_rate():
    rows = generate_changing_rows(150_000, 14, 99)
    is_new = (rows.ad < 8) & (rows.ts >= START + 11 * DAY)
    rows["ad"] += 100 * is_new
    write_streams(rows, 14, upload_hours=0)
    scatterfit.train_reference(create_job(14), "model")
    np.testing.assert_allclose(measure_calibrations(rows[is_new]), 1, atol=0.15)


@pytest.mark.parametrize("change", ["upgrade", "range", "window"])
def test_chain_without_closed_rows_trains_no_open_row(change, monkeypatch):
    """After each change, no selected row is closed."""
    rows = generate_changing_rows(100_000, 13, 99)
    platform = ToyPlatform()
    calibrations = []
    for day in (11, 12, 13):
        write_streams(rows, day, upload_hours=0)
        job = create_job(day) | {"registry": {}}
        with monkeypatch.context() as patch:
            if change == "window" and day > 11:
                job["data"]["events"]["converted"]["window_seconds"] = [0, 14 * 86_400]
            elif day > 11:
                job["data"]["train_range"] = ["{date-3}", "{date-1}"]
            elif change == "upgrade":
                patch.setattr(
                    "scatterfit.service.submission.joining.list_delayed_labels", lambda _: []
                )
            result = scatterfit.train(job, "model", platform=platform)
        assert result.promotion.is_promoted, result.promotion.failures
        calibrations.append(measure_calibrations(rows))
        assert result.labels["converted"].has_open_metrics == (
            change == "range" or (change, day) == ("window", 11)
        )
    np.testing.assert_allclose(calibrations, [calibrations[0]] * 3, rtol=0.02)


SMALL_OUTAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the gate sees only the mean"
)


@pytest.mark.parametrize("late_ad_count", [12, pytest.param(3, marks=SMALL_OUTAGE)])
def test_upload_outage_is_refused_and_loses_no_event(late_ad_count):
    rows = generate_changing_rows(150_000, 13, 99)
    is_late = rows.ad < late_ad_count
    is_missing = is_late & (rows.conversion_ts > START + 9 * DAY)
    platform = ToyPlatform()
    promotions = []
    for day, has_outage in ((10, False), (11, True), (12, False)):
        converted = rows.converted & ~(is_missing & has_outage)
        write_streams(rows.assign(converted=converted), day, upload_hours=0)
        result = scatterfit.train(create_job(day) | {"registry": {}}, "model", platform=platform)
        promotions.append(result.promotion)
        np.testing.assert_allclose(measure_calibrations(rows[is_late]), 1, atol=0.1)
    assert [promotion.is_promoted for promotion in promotions] == [True, False, True]
    assert "data.events.converted.lateness_seconds" in promotions[1].failures[0]
