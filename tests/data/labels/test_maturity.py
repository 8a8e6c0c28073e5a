"""`data.label_delay_seconds` and `data.label_cutoff`, from the job to its result."""

import numpy as np
import pandas as pd
import pytest
from sklearn.metrics import log_loss

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.job import load_job
from scatterfit.core.concurrency import run_coroutine
from scatterfit.core.rows import RowOptions
from scatterfit.data.labels.maturity import get_open_start
from scatterfit.data.sources.local import LocalStorage
from scatterfit.data.times.label_cutoff import resolve_cutoff
from scatterfit.data.times.percentile import TimeSample
from scatterfit.errors import InvalidInputError, ScatterfitError
from scatterfit.service.submission.inputs import select_inputs
from tests.platforms.test_toy_platform import ToyPlatform

DAY = 86_400
START = pd.Timestamp("2026-03-02")
LATER_ROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="clocks may be wrong")


def generate_rows(row_count=20_000, day_count=10, seed=0):
    random = np.random.default_rng(seed)
    seconds = np.sort(random.integers(0, day_count * DAY, row_count))
    rows = pd.DataFrame({"time": START + pd.to_timedelta(seconds, "s")})
    rows["site"] = random.integers(0, 20, row_count)
    rows["user"] = random.integers(0, 50, row_count)
    rows["probability"] = 0.05 + 0.02 * rows.site
    return rows.assign(label=random.random(row_count) < rows.probability)


def create_job(train, **data):
    return {
        "data": {"train": train, "time": "time", "categorical": ["site", "user"], **data},
        "model": {"type": "linear", "parameter_count": 4096},
        "training": {"shard_count": 3, "tune": False},
    }


def get_percentile(times):
    return times.sort_values().iloc[-(len(times) // 1000) - 1]


def write_days(rows, directory, suffix):
    for date, part in rows.groupby(rows.time.dt.date):
        path = directory / f"dt={date}" / f"part.{suffix}"
        path.parent.mkdir(parents=True)
        (part.to_csv if suffix == "csv" else part.to_parquet)(path, index=False)
    return directory


@pytest.fixture(params=["small", "large"])
def input_size(request, monkeypatch):
    if request.param == "large":
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 48)
        monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)


@pytest.mark.parametrize(("suffix", "shuffle"), [("parquet", None), ("csv", True)])
@pytest.mark.parametrize("cutoff", [None, "2026-03-11T20:00:00"])
def test_open_rows_are_counted_but_neither_trained_nor_evaluated(
    input_size, tmp_path, suffix, shuffle, cutoff
):
    rows = generate_rows()
    end = (pd.Timestamp(cutoff) if cutoff else get_percentile(rows.time)) - pd.Timedelta(hours=12)
    rows["is_open"] = rows.time > end
    results = []
    for index, labels in enumerate((rows.label, rows.label & ~rows.is_open)):
        train, holdout = rows.assign(label=labels)[::2], rows.assign(label=labels)[1::2]
        job = create_job(
            write_days(train, tmp_path / f"train{index}", suffix),
            holdout=write_days(holdout, tmp_path / f"holdout{index}", suffix),
            label_delay_seconds=DAY / 2,
            label_cutoff=cutoff,
            shuffle=shuffle,
        )
        results.append(result := scatterfit.train_reference(job, tmp_path / "model"))
        assert (result.row_count, result.filtered_row_count) == (len(train), 0)
        assert result.labels["label"].immature_row_count == train.is_open.sum() > 0
        assert result.labels["label"].positive_count == result.positive_count == train.label.sum()
    if input_size == "small":  # The tasks of a large input depend on the sizes of its files.
        assert results[0].model_digest == results[1].model_digest
    predictions = scatterfit.load_model(tmp_path / "model").predict(holdout.drop(columns="time"))
    expected = log_loss(holdout.label[~holdout.is_open], predictions[~holdout.is_open])
    assert result.labels["label"].metrics.log_loss == pytest.approx(expected)


def resolve_job_cutoff(job):
    job = load_job(job)
    files = run_coroutine(select_inputs(job, None)).train
    return resolve_cutoff(job.data, files, [], RowOptions(), LocalStorage())[0].label_cutoff


@pytest.mark.usefixtures("input_size")
@pytest.mark.parametrize("seed", range(8))
def test_default_cutoff_is_the_exact_percentile(tmp_path, seed):
    random = np.random.default_rng(seed)
    rows = generate_rows(random.choice([50, 12_000, 31_999]), random.integers(1, 20), seed)
    rows.loc[random.integers(0, len(rows), seed), "time"] = pd.Timestamp("2037-01-01")
    rows["time"] = rows.time.dt.floor(random.choice(["s", "s", "h", "D"]))
    rows = rows.sample(frac=1, random_state=seed) if seed % 3 else rows
    train = write_days(rows, tmp_path, "csv" if seed % 2 else "parquet")
    cutoff = resolve_job_cutoff(create_job(train, label_delay_seconds=1))
    assert pd.Timestamp(cutoff).tz_localize(None) == get_percentile(rows.time)


@pytest.mark.parametrize("input_size", ["large"], indirect=True)
def test_default_cutoff_scans_only_the_newest_rows_or_is_refused(input_size, monkeypatch, tmp_path):
    names = []
    scan_file = TimeSample._scan_file

    def record_scan(sample, count, file):
        names.append(file.name)
        return scan_file(sample, count, file)

    monkeypatch.setattr(TimeSample, "_scan_file", record_scan)
    keys = {"label_delay_seconds": 60, "max_search_mb": 0}
    resolve_job_cutoff(create_job(write_days(generate_rows(), tmp_path / "a", "parquet"), **keys))
    with pytest.raises(InvalidInputError, match=r"set data\.label_cutoff"):
        resolve_job_cutoff(create_job(write_days(generate_rows(), tmp_path / "b", "csv"), **keys))
    assert names == [str(tmp_path / "a/dt=2026-03-11/part.parquet")]


@pytest.mark.parametrize("shuffle", [False, True])
def test_delay_calibrates_labels_that_mature_over_several_days(tmp_path, shuffle):
    rows = generate_rows(60_000, 21)
    delays = pd.to_timedelta(np.random.default_rng(1).exponential(3, len(rows)), "D")
    train = rows.assign(label=rows.label & (rows.time + delays < START + pd.Timedelta(days=22)))
    job = create_job(train, label_delay_seconds=10 * DAY, shuffle=shuffle)
    scatterfit.train_reference(job, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict(rows)
    assert predictions.mean() == pytest.approx(rows.probability.mean(), rel=0.04)


@pytest.mark.usefixtures("input_size")
@pytest.mark.parametrize("time", ["time", None])
def test_holdout_without_a_closed_row_has_no_metrics(tmp_path, time):
    job = create_job(
        write_days(generate_rows(), tmp_path, "csv"),
        time=time,
        holdout_range=["2026-03-11", "2026-03-12"],
        label_delay_seconds=2 * DAY,
    )
    result = scatterfit.train_reference(job)
    assert result.labels["label"].immature_row_count == pytest.approx(2000, rel=0.1)
    assert result.labels["label"].metrics.log_loss is None


@pytest.mark.parametrize("delay", [None, 0])
def test_job_without_open_rows_needs_no_time_and_reports_its_label(delay):
    rows = generate_rows(3000)
    result = scatterfit.train_reference(create_job(rows, time=None, label_delay_seconds=delay))
    assert result.labels["label"].immature_row_count == 0
    assert result.labels["label"].positive_count == rows.label.sum()


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"label_delay_seconds": 60, "time": None}, "set data.time"),
        ({"label_delay_seconds": 60, "time": "user"}, "to_timestamp"),
        ({"label_delay_seconds": 11 * DAY}, "no label is complete"),
        ({"label_cutoff": "2026-03-05"}, "needs data.label_delay_seconds"),
    ],
)
def test_unusable_delay_is_refused(keys, message):
    with pytest.raises(ScatterfitError, match=message):
        scatterfit.train_reference(create_job(generate_rows(1000), **keys))


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("day_count", [6, pytest.param(10, marks=LATER_ROWS)])
def test_default_cutoff_includes_rows_after_the_ranges(tmp_path, input_size, suffix, day_count):
    rows = generate_rows(day_count=day_count)
    wrong_clocks = rows[::100].assign(time=START + pd.Timedelta(days=8))
    job = create_job(
        write_days(pd.concat([rows, wrong_clocks]), tmp_path / "logs", suffix),
        train_range=["2026-03-02", "2026-03-07"],
        holdout_range=["2026-03-07", "2026-03-08"],
        label_delay_seconds=2.5 * DAY,
    )
    result = scatterfit.train_reference(job)
    times = rows.time[rows.time < "2026-03-07"]
    expected = (times > get_percentile(rows.time) - pd.Timedelta(days=2.5)).sum()
    assert result.labels["label"].immature_row_count == pytest.approx(expected, rel=0.01)
    assert (result.metrics.log_loss is None) == (day_count < 10)


def test_window_that_ends_at_the_cutoff_is_closed():
    config = DataConfig(train=(), label_delay_seconds=DAY, label_cutoff="1970-01-02")
    assert get_open_start(config) == 1


def test_chain_trains_on_each_row_once_it_is_closed_and_passes_the_gate(tmp_path):
    rows = generate_rows(30_000)
    job = create_job(
        write_days(rows, tmp_path / "logs", "parquet"),
        train_range=["{date-6}", "{date-1}"],
        holdout_range=["{date-1}", "{date}"],
        label_delay_seconds=2.5 * DAY,
        label_cutoff="{date}",
    )
    job |= {"name": "late", "registry": {}, "limits": {"max_cost_usd": 100}}
    platform = ToyPlatform()
    trained_count = 0
    for day in (6, 7, 8):
        job["date"] = (START + pd.Timedelta(days=day)).date()
        result = scatterfit.train(job, platform=platform)
        assert result.promotion.model_number == day - 5
        assert result.metrics.log_loss is None
        trained_count += result.row_count - result.labels["label"].immature_row_count
        assert trained_count == (rows.time <= START + pd.Timedelta(days=day - 2.5)).sum()
    reference = scatterfit.train_reference(job, platform=platform)
    assert (reference.model_digest, reference.labels) == (result.model_digest, result.labels)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_holdout_without_the_time_column_is_evaluated_whole(tmp_path, suffix):
    holdout = generate_rows(3000, seed=1).drop(columns="time")
    path = tmp_path / f"holdout.{suffix}"
    (holdout.to_csv if suffix == "csv" else holdout.to_parquet)(path, index=False)
    train = write_days(generate_rows(), tmp_path / "train", "parquet")
    job = create_job(train, holdout=path, label_delay_seconds=3600)

    result = scatterfit.train_reference(job, output_directory=tmp_path / "model")

    predictions = scatterfit.load_model(tmp_path / "model").predict(holdout)
    assert result.metrics.log_loss == pytest.approx(log_loss(holdout.label, predictions), rel=1e-5)
