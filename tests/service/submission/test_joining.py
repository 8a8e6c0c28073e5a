"""A job on raw streams is inspected like its joined logs."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.preparation.join import joined_source
from scatterfit.service.connection import Connection
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.storage.interface import Location
from tests.jobs import INSTANT_EMULATOR
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.submission.time_helpers import inspect_job
from tests.streams import DAY, START, create_data, generate_rows, split_streams

ROWS = generate_rows(30_000)
IMPRESSIONS, EVENTS = split_streams(ROWS)
HOLDOUT = generate_rows(3000, seed=1)
RANGES = {
    "train_range": ["2026-03-02", "2026-03-14"],
    "holdout_range": ["2026-03-14", "2026-03-15"],
}


def train_streams(train=IMPRESSIONS, events=EVENTS, **keys):
    data = create_data(train, events, segments=["site"], **keys)
    job = {"data": data, "model": {"parameter_count": 100_000}}
    return scatterfit.train_reference(job)


def count_holdout_rows(result):
    return sum(part.row_count for part in result.segment_metrics)


@pytest.fixture(params=["joined", "real labels", "random labels"])
def labelling(request, monkeypatch):
    if request.param != "joined":
        monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    if request.param == "random labels":
        monkeypatch.setattr("scatterfit.preparation.join.sampled_labels.MAX_COMPLETE_SIZE", 0)
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    return request.param


@pytest.mark.parametrize("holdout", [{}, {"holdout_range": None, "holdout_fraction": 0.2}])
def test_streams_give_the_model_of_their_joined_logs(labelling, holdout):
    result = train_streams(**RANGES | holdout)
    expected = train_streams(ROWS, {}, row_id="id" if holdout else None, **RANGES | holdout)
    assert result.row_count == expected.row_count
    assert count_holdout_rows(result) == count_holdout_rows(expected)
    assert result.labels["clicked"].positive_count == expected.labels["clicked"].positive_count
    assert result.metrics.log_loss == pytest.approx(expected.metrics.log_loss, rel=0.005)
    assert result.round_count == expected.round_count  # A restart would double it.
    assert result.model_digest == expected.model_digest or labelling != "joined"


def test_answer_is_decoded_once_for_many_small_files(tmp_path, monkeypatch):
    for index in range(30):
        IMPRESSIONS[index::30].to_parquet(tmp_path / f"part-{index}.parquet")
    decoder = Mock(wraps=msgspec.msgpack)
    monkeypatch.setattr(joined_source, "msgspec", SimpleNamespace(msgpack=decoder))
    result = train_streams(str(tmp_path), **RANGES)
    assert 0 < decoder.decode.call_count < 30
    expected = train_streams(ROWS, {}, row_id=None, **RANGES)
    assert result.labels["clicked"].positive_count == expected.labels["clicked"].positive_count


def test_each_of_many_small_objects_is_downloaded_once_and_again_if_it_changes(monkeypatch):
    monkeypatch.setenv("SCATTERFIT_CACHE", "")
    connection = Connection(ToyPlatform())
    job = {"data": create_data("s3://toy/rows", {"clicked": "s3://toy/clicks"})}
    job = scatterfit.load_job(job | {"training": {"tune": False}})
    monkeypatch.setattr(connection.client, "get", get := Mock(wraps=connection.client.get))

    async def count_rows(rows):
        for index in range(400):
            for name, frame in (("rows", rows), ("clicks", EVENTS["clicked"])):
                data = frame[index::400].to_csv(index=False).encode()
                await connection.client.put(Location("toy", f"{name}/{index}.csv"), data)
        return (await freeze_inputs(job, connection))[1].train.summary.row_count

    count = asyncio.run(count_rows(IMPRESSIONS))
    assert 800 <= get.call_count < 900  # A few files are also opened alone.
    assert asyncio.run(count_rows(IMPRESSIONS[IMPRESSIONS.ad > 1])) < count


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize("fault", [None, "lost events", "lost rows and events", "duplicates"])
def test_only_selected_day_with_few_events_needs_few_rows(tmp_path, is_partitioned, fault):
    random = np.random.default_rng(0)
    times = START + pd.to_timedelta(random.integers(3 * 86_400, size=150_000), "s")
    rows = pd.DataFrame({"id": range(len(times)), "ts": times, "ad": 1, "site": 1, "price": 1})
    is_other_day = (times < START + DAY) | (times >= START + 2 * DAY)
    has_row, has_event = is_other_day | (random.random((2, len(rows))) < 0.03)
    has_event = (has_event if fault else has_row) & (random.random(len(rows)) < 0.05)
    clicks = rows[has_event][["id", "ts"]]
    rows = rows if fault in ("lost events", "duplicates") else rows[has_row]
    rows = pd.concat([rows] * 12) if fault == "duplicates" else rows
    for name, part in rows.groupby(rows.ts.dt.day * is_partitioned):
        part.to_parquet(tmp_path / f"part-{name}.parquet")
    day = [f"{START + count * DAY:%Y-%m-%d}" for count in (1, 2)]
    data = create_data(str(tmp_path), {"clicked": clicks}, train_range=day)
    job = {"data": data, "training": {"tune": False}, "emulator": INSTANT_EMULATOR}
    if fault:
        with pytest.raises(
            InvalidInputError, match=r"is missing the events|matches almost nothing"
        ):
            scatterfit.plan(job)
    else:
        result = (scatterfit.train if is_partitioned else scatterfit.train_reference)(job)
        assert result.labels["clicked"].positive_count == (has_event & ~is_other_day).sum()


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize(
    ("day_count", "keys"),
    [
        (2, {"train_range": ["2026-03-03", "2026-03-04"]}),
        (3, {"train_range": ["2026-03-03", "2026-03-04"], "filter": "ad = 0"}),
        (3, {"filter": "ts >= TIMESTAMP '2026-03-03' AND ts < TIMESTAMP '2026-03-04'"}),
    ],
)
def test_quiet_day_may_be_the_last_or_have_a_filter(tmp_path, day_count, keys, is_lost):
    random = np.random.default_rng(0)
    times = START + pd.to_timedelta(random.integers(day_count * 86_400, size=200_000), "s")
    rows = pd.DataFrame({"id": range(len(times)), "ts": times, "site": 1, "price": 1})
    rows["ad"] = rows.id % 8
    is_other_day = (times < START + DAY) | (times >= START + 2 * DAY)
    is_kept = is_other_day | (random.random(len(rows)) < 0.015)
    has_event = is_kept & (random.random(len(rows)) < np.where(rows.ad == 0, 0.1, 0.04))
    (rows if is_lost else rows[is_kept]).to_parquet(tmp_path / "rows.parquet")
    data = create_data(str(tmp_path), {"clicked": rows[has_event][["id", "ts"]]}, **keys)
    job = {"data": data, "training": {"tune": False}}
    if is_lost:
        with pytest.raises(InvalidInputError, match="is missing the events"):
            scatterfit.train_reference(job)
    else:
        is_selected = ~is_other_day & ((rows.ad == 0) | (keys.get("filter") != "ad = 0"))
        counts = scatterfit.train_reference(job).labels["clicked"]
        assert counts.positive_count == (has_event & is_selected).sum()


@pytest.mark.parametrize("suffix", ["frame", "csv", "jsonl"])
@pytest.mark.parametrize("dropped", [[], ["id", "ts"]])
def test_holdout_with_label_columns_is_used_as_it_is(tmp_path, suffix, dropped):
    holdout = HOLDOUT.drop(columns=dropped)
    holdout.to_csv(tmp_path / "csv", index=False)
    holdout.to_json(tmp_path / "jsonl", orient="records", lines=True, date_format="iso")
    result = train_streams(holdout=holdout if suffix == "frame" else tmp_path / suffix)
    assert count_holdout_rows(result) == len(HOLDOUT)
    assert result.metrics.auc > 0.65


@pytest.mark.parametrize("suffix", ["frame", "jsonl"])
def test_holdout_without_label_columns_is_joined_and_lacks_the_training_ids(tmp_path, suffix):
    holdout = IMPRESSIONS[IMPRESSIONS.id.between(19_000, 24_999)]
    holdout.to_json(tmp_path / "jsonl", orient="records", lines=True, date_format="iso")
    holdout = holdout if suffix == "frame" else tmp_path / suffix
    result = train_streams(IMPRESSIONS[IMPRESSIONS.id < 20_000], holdout=holdout)
    assert count_holdout_rows(result) == 5000
    assert result.metrics.auc > 0.65


def test_holdout_that_repeats_ids_with_other_features_is_refused():
    with pytest.raises(InvalidInputError, match=r"data\.holdout repeats rows"):
        train_streams(holdout=ROWS[:3000].assign(site=-1))


def test_holdout_without_closed_rows_has_no_metrics(labelling):
    result = train_streams(label="converted", label_cutoff="2026-03-16", **RANGES)
    is_open = ROWS.ts.between(START + 7 * DAY, START + 12 * DAY, "neither")
    assert result.labels["converted"].immature_row_count == is_open.sum()
    assert result.metrics.log_loss is None


def test_client_reads_a_bounded_number_of_files_of_large_streams(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    monkeypatch.setattr("scatterfit.preparation.join.sampled_labels.MAX_COMPLETE_SIZE", 0)
    IMPRESSIONS.to_parquet(tmp_path / "rows")
    for index, events in EVENTS["clicked"].groupby(EVENTS["clicked"].id // 100):
        events.to_csv(tmp_path / f"clicks-{index}.csv", index=False)
    names = set()
    read_file = LocalStorage.read_file

    def record_read(storage, file, start, end):
        names.add(file.name)
        return read_file(storage, file, start, end)

    monkeypatch.setattr(LocalStorage, "read_file", record_read)
    data = create_data(tmp_path / "rows", {"clicked": tmp_path / "clicks-*"})
    job = scatterfit.load_job({"data": data | {"train_range": ["2026-03-05", "2026-03-10"]}})
    inputs = asyncio.run(freeze_inputs(job, None))[1]
    assert len(names) <= 45
    assert inputs.train.summary.positive_rate == pytest.approx(ROWS.clicked.mean(), rel=0.25)


def test_generated_streams_train_on_workers_like_the_reference(tmp_path):
    path = scatterfit.generate_logs(
        tmp_path, 30_000, workload=scatterfit.StreamWorkload(day_count=2)
    )
    overrides = {"emulator": INSTANT_EMULATOR, "data.label_cutoff": "2026-03-11"}
    job = scatterfit.load_job(path, overrides=overrides | {"model.parameter_count": 100_000})
    result = scatterfit.train(job)
    assert result.row_count == 30_000
    assert result.labels["converted"].metrics.log_loss > 0
    assert result.model_digest == scatterfit.train_reference(job).model_digest


@pytest.mark.parametrize("kind", ["frame", "delta", "headerless"])
def test_stream_has_its_own_format_filter_and_derived_time(tmp_path, kind):
    events = pd.concat([frame.assign(kind=name) for name, frame in EVENTS.items()])
    events["millis"] = events.pop("ts").dt.as_unit("ms").astype("int64")
    events = events.reset_index(drop=True)
    data = create_data(IMPRESSIONS, {"clicked": events if kind == "frame" else tmp_path / kind})
    table = data["events"]["clicked"]
    table |= {"filter": "kind = 'clicked'", "derived": {"ts": "epoch_ms(millis)"}}
    if kind == "delta":
        pytest.importorskip("deltalake").write_deltalake(
            tmp_path / kind, events, partition_by="kind"
        )
    elif kind == "headerless":
        events.to_csv(tmp_path / kind, index=False, header=False, sep=";")
        table |= {"column_names": list(events), "delimiter": ";"}
    result = scatterfit.train_reference({"data": data, "training": {"tune": False}})
    assert result.labels["clicked"].positive_count == ROWS.clicked.sum()


def test_label_column_and_stream_have_their_own_default_cutoffs(labelling):
    train = IMPRESSIONS.assign(clicked=ROWS.clicked)
    events = EVENTS["converted"][EVENTS["converted"].ts < START + 12 * DAY]
    data = create_data(train, {"converted": events}, ["clicked", "converted"], holdout=HOLDOUT)
    data |= {"conditional_labels": {"converted": "clicked"}, "label_delay_seconds": 86_400}
    job = {"data": data, "model": {"type": "deepfm"}, "training": {"tune": False}}
    counts = [part.immature_row_count for part in scatterfit.train_reference(job).labels.values()]
    assert counts == pytest.approx([len(ROWS) / 14, 9 * len(ROWS) / 14], rel=0.05)


def test_derived_row_id_splits_and_compares_rows():
    keys = {"row_id": "key", "derived": {"key": "id + 0"}, "filter": "ad > 1"}
    expected = (ROWS.ad > 1).sum()
    assert train_streams(holdout=HOLDOUT, **keys).row_count == expected
    result = train_streams(holdout_fraction=0.2, **keys)
    assert result.row_count + count_holdout_rows(result) == expected


def test_schedule_needs_its_events_in_the_store():
    job = {
        "data": create_data("s3://toy/rows", {"clicked": "clicks"}),
        "schedule": {"time": "02:00"},
    }
    with pytest.raises(InvalidJobError, match=r"needs s3:// input, got .*clicks"):
        scatterfit.schedule(job, platform=ToyPlatform())


@pytest.mark.parametrize("name", ["clicks.csv", "clicks.csv.gz", "clicks.parquet"])
def test_the_estimated_cutoff_is_at_the_end_of_a_single_event_file(tmp_path, monkeypatch, name):
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    monkeypatch.setattr("scatterfit.preparation.join.sampled_labels.HEAD_EVENT_COUNT", 16)
    clicks = EVENTS["clicked"].sort_values("ts")
    (clicks.to_parquet if "parquet" in name else clicks.to_csv)(tmp_path / name, index=False)
    IMPRESSIONS.to_parquet(tmp_path / "rows")
    cutoffs = inspect_job(
        **create_data(tmp_path / "rows", {"clicked": tmp_path / name})
    ).estimated_cutoffs
    assert clicks.ts.quantile(0.99).value <= 1000 * cutoffs["clicked"] <= clicks.ts.max().value


@pytest.mark.parametrize(
    "keys",
    [
        {"format": "criteo", "numeric": ["I1"], "categorical": ["C1", "C2"]},
        {"numeric_field_count": 1, "categorical_field_count": 2},
    ],
)
@pytest.mark.parametrize("time", ["I1", "instant"])
def test_criteo_text_has_a_time_and_a_row_id(tmp_path, keys, time):
    """The later record of each id is first in the file, and has the label 0."""
    records = [(i % 2 * (t == 0), 1000 * t + i, f"r{i}", i % 7) for t in (1, 0) for i in range(500)]
    pd.DataFrame(records).to_csv(tmp_path / "day", sep="\t", header=False, index=False)
    derived = {"instant": "to_timestamp(I1)"} if time == "instant" else {}
    inputs = inspect_job(tmp_path / "day", **keys, time=time, derived=derived, row_id="C1")
    assert (inputs.train.summary.row_count, inputs.train.summary.positive_rate) == (500, 0.5)
