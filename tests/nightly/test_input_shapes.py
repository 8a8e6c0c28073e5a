"""For each shape of job, the gate passes complete input, and refuses a fifth or a null column."""

import asyncio
import datetime
from pathlib import Path
from shutil import rmtree

import msgspec
import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.nightly import get_instant
from scatterfit.nightly.manual_entries import promote_manually
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.outcome import record_success
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import submit_job
from tests.nightly.idle_nights import IdlePlatform, count_rows, create_job, get_date
from tests.nightly.test_promotion import compare_stored_metrics
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import commit_result
from tests.streams import DAY, START, create_data, generate_rows, split_streams

LAYOUT = "%Y/%m/%d/%H"
HOUR_RANGE = {"time": "ts", "train_range": ["{date-2}", "{date}"]}
SHAPES = {
    "nightly path": (24, {"train": "logs/{date-1:%Y/%m/%d}"}),
    "nightly range": (24, HOUR_RANGE),
    "nightly filter": (24, {"time": "ts", "filter": "ts::DATE = '{date-1}'"}),
    "hourly path": (1, {"train": f"logs/{{date-1h:{LAYOUT}}}"}),
    "hourly filter": (1, {"time": "ts", "filter": "ts >= '{date-1h}' AND ts < '{date}'"}),
    "six-hourly path": (6, {"train": f"logs/{{date-6h:{LAYOUT}}}", "time": "ts"}),
    "six-hourly range": (6, HOUR_RANGE),
    "six-hourly filter": (6, {"time": "ts", "filter": "ts >= '{date-6h}' AND ts < '{date}'"}),
    "hourly delay": (1, HOUR_RANGE | {"label_delay_seconds": 900, "label_cutoff": "{date}"}),
    "six-hourly delay": (6, HOUR_RANGE | {"label_delay_seconds": 2700, "label_cutoff": "{date}"}),
}


def get_hour(index):
    return get_instant(get_date(0)) + datetime.timedelta(hours=index)


def write_interval(start_hour, hour_count, fault=None):
    """Write one file. The traffic of a day rises from 100 to 330 rows an hour."""
    times = np.concatenate(
        [
            np.linspace(hour, hour + 1, 100 + 10 * (hour % 24), endpoint=False)
            for hour in range(start_hour, start_hour + hour_count)
        ]
    )
    times = {"sparse": times[::5], "truncated": times[: len(times) // 5]}.get(fault, times)
    instants = get_hour(0).replace(tzinfo=None) + pd.to_timedelta((3600 * times).round(), "s")
    indices = np.arange(len(times))
    users = pd.array([None if fault == "null" else f"u{index}" for index in indices], "string")
    rows = {"label": indices % 3 == 0, "user": users, "ad": instants.astype(str), "ts": instants}
    path = Path("logs", get_hour(start_hour).strftime(LAYOUT), "part")
    path.parent.mkdir(parents=True, exist_ok=True)
    pd.DataFrame(rows).to_parquet(path)


async def list_failures(platform, job, date):
    run = await submit_job(Connection(platform), scatterfit.load_job(job, date))
    train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
    await commit_result(run, row_count=train.summary.row_count, profile=count_rows(train))
    await record_success(run, await find_latest_control(run), "worker", 0.0)
    return (await promote_run(run, compare_stored_metrics, 0.0)).failures


@pytest.mark.parametrize("shape", SHAPES)
def test_only_complete_input_passes(shape):
    """Without a label delay, only the last hourly run has the rows of an earlier day."""
    hour_count, data = SHAPES[shape]
    platform = IdlePlatform()
    job = create_job(categorical=["user", "ad"], **data)
    job["schedule"] = {"time": "00:00", "interval_hours": hour_count}
    has_delay = "label_delay_seconds" in data  # A run then also has rows of the previous file.
    start_hours = range(0, 30 + hour_count, hour_count) if hour_count > 1 else range(2, 28, 12)
    if has_delay:
        write_interval(0, 30)
        start_hours = range(30, 30 + 3 * hour_count, hour_count)
    for index, start_hour in enumerate(start_hours):
        end = get_hour(start_hour + hour_count)
        date = end if hour_count < 24 else end.date()
        if index in (1, len(start_hours) - 1):
            for fault in ("sparse", "truncated", "null"):
                write_interval(start_hour, hour_count, fault)
                key = "min_presence_ratio" if fault == "null" else "min_row_ratio"
                if fault != "null" or not has_delay:
                    failures = asyncio.run(list_failures(platform, job, date))
                    assert any(key in failure for failure in failures), (start_hour, fault)
        write_interval(start_hour, hour_count)
        assert asyncio.run(list_failures(platform, job, date)) == (), start_hour


@pytest.mark.parametrize("shape", ["nightly path", "nightly range", "history"])
def test_nights_after_a_run_on_the_whole_history_pass_only_with_complete_input(shape):
    platform = IdlePlatform()
    for day in range(5):
        write_interval(24 * day, 24)
    history = create_job(categorical=["user", "ad"], time="ts")
    assert asyncio.run(list_failures(platform, history, get_date(5))) == ()
    job = history | {"data": history["data"] | SHAPES.get(shape, (24, {}))[1]}
    if shape == "history":
        rmtree("logs")
        job["registry"] = {"warm_start": False}
    write_interval(120, 24, None if shape == "history" else "sparse")
    (failure,) = asyncio.run(list_failures(platform, job, get_date(6)))
    assert "min_row_ratio" in failure
    for day in range(0 if shape == "history" else 5, 6):
        write_interval(24 * day, 24)
    assert asyncio.run(list_failures(platform, job, get_date(6))) == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed source has the same counts")
def test_usual_day_after_a_peak_of_traffic_passes():
    platform = IdlePlatform()
    job = create_job(categorical=["user", "ad"], **SHAPES["nightly path"][1])
    failures = []
    for day in range(8):
        write_interval(24 * day, 24, None if 3 <= day < 7 else "sparse")
        failures += asyncio.run(list_failures(platform, job, get_date(day + 1)))
    assert failures == []


def test_warm_start_on_a_fifth_of_a_weekly_export_is_refused():
    platform = IdlePlatform()
    job = create_job(categorical=["user", "ad"], time="ts", train="export")
    for week, fault in enumerate([None, "truncated"]):
        write_interval(168 * week, 168, fault)
        next(Path("logs").rglob("part")).replace("export")
        failures = asyncio.run(list_failures(platform, job, get_date(7 * week + 7)))
        assert ["min_row_ratio" in failure for failure in failures] == [True] * week


@pytest.mark.parametrize("is_approved", [True, False])
def test_quiet_interval_of_dated_paths_passes_on_its_second_day(is_approved):
    platform = IdlePlatform()
    job = create_job(categorical=["user", "ad"], **SHAPES["six-hourly path"][1])
    job["schedule"] = {"time": "00:00", "interval_hours": 6}
    for start_hour in range(12, 54, 6):
        write_interval(start_hour, 6, None if start_hour % 24 else "sparse")
        failures = asyncio.run(list_failures(platform, job, get_hour(start_hour + 6)))
        if start_hour == 24 and is_approved:
            runs = scatterfit.list_runs(platform=platform)
            (run_id,) = (run.run_id for run in runs if not run.promotion.is_promoted)
            run = asyncio.run(Connection(platform).open_run(run_id))
            asyncio.run(run.find_latest_commit())
            asyncio.run(promote_manually(run, asyncio.run(read_promotion(run)), 0.0))
    assert failures == ()


def write_cycle_interval(start_hour, share=1.0, file_format="parquet"):
    """The first of a day's four intervals has a fifth of the rows of another."""
    row_count = round(share * (20_000 if start_hour % 24 else 4000))
    seconds = np.linspace(3600 * start_hour, 3600 * (start_hour + 6), row_count, endpoint=False)
    instants = get_hour(0).replace(tzinfo=None) + pd.to_timedelta(seconds.round(), "s")
    users = np.random.default_rng(start_hour).integers(10**9, size=row_count)
    rows = pd.DataFrame({"label": users % 3 == 0, "user": users, "ts": instants})
    path = Path("logs", get_hour(start_hour).strftime(LAYOUT), "part")
    path.parent.mkdir(parents=True, exist_ok=True)
    getattr(rows, f"to_{file_format}")(path, index=False)


def create_cycle_job(shape="six-hourly path"):
    job = create_job(keep_count=1, **SHAPES[shape][1])
    return job | {"schedule": {"time": "00:00", "interval_hours": 6}}


@pytest.mark.parametrize("earlier_format", ["parquet", "csv"])
@pytest.mark.parametrize("first_hour", [72, 84])
def test_earlier_logs_are_the_baseline_of_a_first_day(first_hour, earlier_format):
    """One earlier quiet interval has lost rows, and one is missing. The next test has hour 78."""
    platform = IdlePlatform()
    job = create_cycle_job()
    for start_hour in range(0, first_hour, 6):
        if start_hour != 30:
            write_cycle_interval(start_hour, 0.2 if start_hour == 48 else 1, earlier_format)
    for start_hour in range(first_hour, first_hour + 30, 6):
        for share in (0.2, 1)[start_hour in (first_hour, 78) :]:
            write_cycle_interval(start_hour, share)
            failures = asyncio.run(list_failures(platform, job, get_hour(start_hour + 6)))
            assert ["min_row_ratio" in text for text in failures] == [True] * (share < 1), (
                start_hour
            )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a day without a peak looks the same")
def test_fifth_of_a_busy_interval_is_refused_if_only_a_quiet_one_has_a_model():
    platform = IdlePlatform()
    for start_hour in range(0, 84, 6):
        write_cycle_interval(start_hour, 0.2 if start_hour == 78 else 1)
    asyncio.run(list_failures(platform, create_cycle_job(), get_hour(78)))
    assert asyncio.run(list_failures(platform, create_cycle_job(), get_hour(84)))


def test_peak_of_earlier_days_does_not_raise_the_baseline_above_all_models():
    platform = IdlePlatform()
    for start_hour in range(0, 90, 6):
        write_cycle_interval(start_hour, 3 if start_hour in (12, 36, 60) else 1)
        if start_hour >= 78:
            date = get_hour(start_hour + 6)
            assert asyncio.run(list_failures(platform, create_cycle_job(), date)) == ()


def test_rows_that_the_filter_drops_do_not_raise_the_baseline():
    """The busy intervals have the same selected rows as the quiet one."""
    platform = IdlePlatform()
    job = create_cycle_job()
    job["data"]["filter"] = "user >= 0"
    for start_hour in range(0, 60, 6):
        write_cycle_interval(start_hour)
        path = Path("logs", get_hour(start_hour).strftime(LAYOUT), "part")
        rows = pd.read_parquet(path)
        rows.loc[rows.index % (len(rows) // 4000) > 0, "user"] *= -1
        rows.to_parquet(path)
        if start_hour >= 48:
            assert asyncio.run(list_failures(platform, job, get_hour(start_hour + 6))) == ()


def test_lasting_loss_after_the_first_run_does_not_become_the_baseline():
    platform = IdlePlatform()
    for start_hour in range(6, 60, 6):
        write_cycle_interval(start_hour, 1 if start_hour == 6 else 0.2)
        date = get_hour(start_hour + 6)
        failures = asyncio.run(list_failures(platform, create_cycle_job(), date))
        assert bool(failures) == (start_hour > 6), start_hour


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter's dates have no listing")
def test_quiet_interval_of_a_dated_filter_passes_on_its_second_day():
    platform = IdlePlatform()
    job = create_cycle_job("six-hourly filter")
    for start_hour in range(12, 54, 6):
        write_cycle_interval(start_hour)
        failures = asyncio.run(list_failures(platform, job, get_hour(start_hour + 6)))
    assert failures == ()


@pytest.mark.parametrize(
    ("labels", "delay_hours"), [(["clicked"], 6), (["converted", "clicked"], 48)]
)
def test_null_column_is_refused_once_its_delayed_labels_close(labels, delay_hours):
    """With a delay of 6 hours, a quarter of the first night's rows precede the loss."""
    platform = ToyPlatform()
    rows = generate_rows(20_000, day_count=10).astype({"site": "Int64"})
    data = {"train": "rows", "time": "ts", "label": labels, "categorical": ["ad", "site"]}
    data |= {"label_delay_seconds": 3600 * delay_hours, "label_cutoff": "{date}"}
    data |= {"train_range": ["{date-15}", "{date}"], "holdout_fraction": 0.3}
    model = {"type": "deepfm" if len(labels) > 1 else "fm", "parameter_count": 100_000}
    job = {"data": data, "model": model, "training": {"tune": False}}
    job["registry"] = {"max_log_loss_ratio": 1.5, "max_calibration_ratio": 2}
    days = (rows.ts - START).dt.days
    Path("rows").mkdir()

    def train_day(day, new_rows):
        new_rows.to_parquet("rows/new")
        job["date"] = (START + day * DAY).date()
        return " ".join(scatterfit.train(job, platform=platform).promotion.failures)

    first_day = 6 + delay_hours // 24
    rows[days < 6].to_parquet("rows/first")
    new_rows = rows[days >= 6]
    null_rows = new_rows.assign(site=new_rows.site.mask(new_rows.site >= 0))
    assert not train_day(first_day, new_rows)
    if delay_hours % 24:
        first_day += 1
        train_day(first_day, null_rows)
    assert "'site' is missing in 100.0%" in train_day(first_day + 1, null_rows)


@pytest.mark.parametrize("is_conditional", [False, True])
def test_head_on_older_rows_hides_no_fault_of_the_new_day(is_conditional):
    platform = ToyPlatform()
    labels = ["converted", "clicked"][:: -1 if is_conditional else 1]
    rows, events = split_streams(generate_rows(22_000, day_count=11))
    for name in labels:
        events[name].to_parquet(name)
    data = create_data("rows", {name: name for name in labels}, labels, label_cutoff="{date}")
    data |= {"train_range": ["{date-15}", "{date-1}"], "holdout_range": ["{date-1}", "{date}"]}
    data["conditional_labels"] = {"converted": "clicked"} if is_conditional else {}
    job = {"data": data, "model": {"type": "deepfm", "parameter_count": 100_000}, "registry": {}}
    Path("rows").mkdir()

    def train_day(day):
        job["date"] = (START + day * DAY).date()
        return " ".join(scatterfit.train(job, platform=platform).promotion.failures)

    days = (rows.ts - START).dt.days
    rows[days < 9].to_parquet("rows/first")
    rows[days == 10].to_parquet("rows/holdout")
    new_rows = rows[days == 9].astype({"site": "Int64"})
    new_rows.to_parquet("rows/new")
    assert not train_day(10)
    new_rows[::5].to_parquet("rows/new")
    assert "min_row_ratio" in train_day(11)
    new_rows.assign(site=new_rows.site.mask(new_rows.site >= 0)).to_parquet("rows/new")
    assert "'site' is missing in 100.0%" in train_day(11)
    new_rows.to_parquet("rows/new")
    assert not train_day(11)
