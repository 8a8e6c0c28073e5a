"""Consecutive nights on the emulator, with warm starts and the promotion gate."""

import asyncio
import json
import time
from datetime import UTC, date, datetime, timedelta
from random import Random

import pytest
import tomli_w
from msgspec.structs import replace

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.nightly import get_utc_date
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.service.connection import Connection
from scatterfit.service.events import Submit, check_store, invoke_action
from scatterfit.service.scheduling.submission import submit_scheduled_job
from scatterfit.synthetic.logs import generate_text
from tests.jobs import INSTANT_EMULATOR, run_command, run_json_command

ROW_COUNT = 30_000
HOLDOUT_ROW_COUNT = 8000
NIGHT_COUNT = 4
DATES = [date(2024, 2, 28) + timedelta(index) for index in range(NIGHT_COUNT)]
JOB = {
    "name": "clicks",
    "data": {"train": "logs/{date-1}.tsv", "holdout": "logs/holdout-{date:%Y%m%d}.tsv"},
    "model": {"parameter_count": 400_000},
    "training": {"shard_count": 2, "round_count": 6},
    "workers": {"count": 1},
    "emulator": INSTANT_EMULATOR,
    "schedule": {"time": "02:00"},
    "registry": {},
}
CORRUPTIONS = {
    "shuffled": lambda labels: Random(0).sample(labels, len(labels)),
    "flipped": lambda labels: [1 - label for label in labels],
    "zeroed": lambda labels: [0] * len(labels),
}


def write_night(directory, index, train_corruption=None, holdout_corruption=None):
    (directory / "logs").mkdir(exist_ok=True)
    workload = scatterfit.Workload(click_rate=0.2)
    day = DATES[index]
    for name, row_count, corruption in (
        (day - timedelta(1), ROW_COUNT, train_corruption),
        (f"holdout-{day:%Y%m%d}", HOLDOUT_ROW_COUNT, holdout_corruption),
    ):
        is_holdout = isinstance(name, str)
        text = generate_text(
            workload, index * row_count, row_count, NIGHT_COUNT * row_count, is_holdout
        )
        lines = bytes(text).splitlines(keepends=True)
        labels = CORRUPTIONS.get(corruption, list)([int(line[:1]) for line in lines])
        rows = (b"%d%s" % (label, line[1:]) for label, line in zip(labels, lines, strict=True))
        (directory / "logs" / f"{name}.tsv").write_bytes(b"".join(rows))


def wait_until(get_value):
    deadline = time.monotonic() + 300
    while not (value := get_value()):
        assert time.monotonic() < deadline
        time.sleep(0.3)
    return value


def wait_for_promotion(platform, day):
    """Only read the store, so that no client takes part in the run or its promotion."""
    return wait_until(
        lambda: [
            run
            for run in scatterfit.list_runs(platform=platform)
            if run.date == day and run.promotion
        ]
    )[0]


@pytest.fixture
def job(tmp_path):
    (tmp_path / "job.toml").write_text(tomli_w.dumps(JOB))
    return tmp_path / "job.toml"


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / ".scatterfit", EmulatorConfig(**INSTANT_EMULATOR)) as found:
        yield found


def test_three_scheduled_nights_warm_start_and_each_trains_once(tmp_path, job, platform):
    scatterfit.schedule(job, first_date=DATES[0], platform=platform)
    connection = Connection(platform)
    runs = []
    for index, day in enumerate(DATES[:3]):
        write_night(tmp_path, index)
        now = datetime(day.year, day.month, day.day, 2, 1, tzinfo=UTC).timestamp()
        asyncio.run(check_store(connection, now))
        asyncio.run(invoke_action(connection, Submit("clicks", day), 3008))  # A duplicate event.
        runs.append(wait_for_promotion(platform, day))
        scatterfit.prune(runs[-1].run_id, platform=platform)
    run_ids = [run.run_id for run in runs]
    assert [run.run_id for run in scatterfit.list_runs(platform=platform)] == run_ids
    assert [run.warm_start_run for run in runs] == [None, *run_ids[:2]]
    models = run_json_command(tmp_path, "registry", "list", "clicks")["models"]
    assert [(model["number"], model["run_id"]) for model in models] == list(enumerate(run_ids, 1))

    reference = run_json_command(tmp_path, "reference", job, "--date", DATES[2])
    assert reference["model_digest"] == runs[2].model_digest
    cold = scatterfit.train_reference(replace(scatterfit.load_job(job, DATES[2]), registry=None))
    assert runs[2].metrics.log_loss < cold.metrics.log_loss
    run_command(tmp_path, "registry", "export", "clicks", "model")
    exported = scatterfit.load_model(tmp_path / "model")
    assert exported.description.model_digest == runs[2].model_digest

    backfill = run_json_command(tmp_path, "train", job, "--date", DATES[1])
    assert backfill["model_digest"] == runs[1].model_digest
    assert "later than" in backfill["promotion"]["failures"][0]
    scatterfit.write_report(backfill["run_id"], tmp_path / "page.html", platform=platform)
    assert (
        f"from run {run_ids[0]}. The model was not promoted" in (tmp_path / "page.html").read_text()
    )


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_night_with_corrupted_labels_is_not_promoted(tmp_path, job, platform, corruption):
    def train_night(index, *corruptions):
        write_night(tmp_path, index, *corruptions)
        result = scatterfit.train(scatterfit.load_job(job, DATES[index]), platform=platform)
        assert result.state == "succeeded"
        return result

    # Training rows of one class never reach the gate.
    train_corruption = None if corruption == "zeroed" else corruption
    assert not train_night(0, train_corruption, corruption).promotion.is_promoted
    first = train_night(0)
    assert first.promotion.model_number == 1
    for corruptions in ((corruption, None), (None, corruption), (corruption, corruption)):
        if corruptions[0] == "zeroed":
            with pytest.raises(InvalidInputError, match="training rows have the label 0"):
                train_night(1, *corruptions)
            continue
        promotion = train_night(1, *corruptions).promotion
        assert (promotion.is_promoted, promotion.is_compared) == (False, True)
    clean = train_night(2)
    assert (clean.promotion.model_number, clean.warm_start_run) == (2, first.run_id)


@pytest.mark.parametrize("model_type", ["fm", "deepfm", "dcn"])
def test_warm_start_adopts_the_layout_of_its_base_and_refuses_another(
    tmp_path, platform, model_type
):
    if model_type == "dcn":
        pytest.importorskip("torch")
    write_night(tmp_path, 0)
    data = {"train": tmp_path / "logs" / "2024*"}
    model = {**JOB["model"], "type": model_type}
    job = {"data": data, "model": model, "training": {"shard_count": 2, "round_count": 3}}
    base = scatterfit.train(job, platform=platform)
    warm_job = {"data": data, "model": {"type": model_type}, "warm_start_run": base.run_id}
    warm = scatterfit.train(warm_job, platform=platform)
    assert warm.model_digest == scatterfit.train_reference(warm_job, platform=platform).model_digest
    assert warm.progressive_losses[0] < base.progressive_losses[0]
    resliced_job = {**warm_job, "training": {"shard_count": 3}}
    expected = scatterfit.train_reference(resliced_job, platform=platform).model_digest
    workers = {"update": "working-sets"} if model_type == "deepfm" else {}
    resliced = scatterfit.train(resliced_job | {"workers": workers}, platform=platform)
    assert resliced.model_digest == expected
    assert resliced.progressive_losses[0] < base.progressive_losses[0]
    conflicting_job = {**warm_job, "training": {"encoding": "float32"}}
    with pytest.raises(InvalidJobError, match=r"training\.encoding is 'float32', and that run"):
        scatterfit.train(conflicting_job, platform=platform)


def test_warm_start_continues_a_rank_and_refuses_another(tmp_path, platform):
    write_night(tmp_path, 0)
    job = {
        "data": {"train": tmp_path / "logs" / "2024*"},
        "model": {"rank": 16},
        "training": {"shard_count": 2, "round_count": 3},
    }
    base = scatterfit.train(job, platform=platform)
    job["warm_start_run"] = base.run_id
    warm = scatterfit.train(job, platform=platform)
    assert warm.model_digest == scatterfit.train_reference(job, platform=platform).model_digest
    assert warm.progressive_losses[0] < base.progressive_losses[0]
    with pytest.raises(InvalidJobError, match=r"model\.rank is 7, and that run has 16"):
        scatterfit.train(job | {"model": {}}, platform=platform)


def test_missed_and_interrupted_dates_are_listed_until_they_are_repeated(tmp_path, platform):
    def list_states():
        (status,) = scatterfit.list_schedules(platform=platform)
        return {day.date: day.state for day in status.dates if day.date in dates}

    write_night(tmp_path, 0)
    dates = [get_utc_date(time.time()) - timedelta(day_count) for day_count in (3, 2)]
    data = {"train": "logs/2024*", "holdout": "logs/holdout*"}
    job = tmp_path / "job.toml"
    job.write_text(tomli_w.dumps({**JOB, "data": data}))
    scatterfit.schedule(job, first_date=dates[0], platform=platform)
    other_job = replace(scatterfit.load_job(job, dates[0]), name="clicks-other")
    scatterfit.train(other_job, platform=platform)
    run_id = scatterfit.submit(scatterfit.load_job(job, dates[1]), platform=platform).run_id
    scatterfit.cancel(run_id, platform=platform)
    assert list_states() == {dates[0]: "missed", dates[1]: "cancelled"}
    output = run_command(tmp_path, "schedules").stdout
    assert f"scatterfit train JOB --date {dates[0]}" in output
    assert f"scatterfit resume {run_id}" in output

    run_command(tmp_path, "train", job, "--date", dates[0])
    run_command(tmp_path, "resume", run_id)
    assert list_states() == dict.fromkeys(dates, "succeeded")


def test_schedule_reports_missing_logs_and_can_be_removed(tmp_path, job, platform):
    assert "fires only while" in run_command(tmp_path, "schedule", job).stderr
    (status,) = run_json_command(tmp_path, "schedule", job)["schedules"]
    assert date.fromisoformat(status["first_date"]) >= get_utc_date(time.time() - 60)
    scatterfit.schedule(job, first_date=DATES[0], platform=platform)
    asyncio.run(check_store(Connection(platform), time.time()))
    assert "no input file" in wait_until(
        lambda: scatterfit.list_schedules(platform=platform)[0].dates[0].reason
    )
    run_command(tmp_path, "unschedule", "clicks")
    assert run_json_command(tmp_path, "schedules") == {"schedules": []}


def test_commands_with_a_job_file_apply_overrides(tmp_path, job, platform):
    write_night(tmp_path, 0)
    options = ["--set", f"date={DATES[0]}", "--set", "training.round_count=2"]
    for command in ("plan", "reference", "train"):
        assert run_json_command(tmp_path, command, job, *options)["round_count"] == 2
    stored = run_json_command(tmp_path, "schedule", job, "--set", "schedule.time=03:30")
    assert stored["schedules"][0]["time"] == "03:30"


def test_watchdog_logs_each_outcome_once(tmp_path, job, platform, capsys, monkeypatch):
    def read_new_lines(day, hour):
        now = datetime(day.year, day.month, day.day, hour, 30, tzinfo=UTC).timestamp()
        for _ in range(2):
            asyncio.run(check_store(connection, now))
        return list(map(json.loads, capsys.readouterr().out.splitlines()))

    def read_new_outcomes(day, hour):
        return [(line["outcome"], line["needs_attention"]) for line in read_new_lines(day, hour)]

    def submit_night(day):
        return asyncio.run(submit_scheduled_job(connection, "clicks", day))

    async def skip_action(*_):
        pass

    monkeypatch.setattr("scatterfit.service.events.invoke_action", skip_action)
    connection = Connection(platform)
    scatterfit.schedule(job, first_date=DATES[0], platform=platform)
    with pytest.raises(InvalidInputError):
        submit_night(DATES[0])
    assert read_new_lines(DATES[0], 2) == []
    (line,) = read_new_lines(DATES[0], 3)
    assert (line["name"], line["date"], line["outcome"]) == ("clicks", str(DATES[0]), "missing")
    assert "no input file" in line["reason"]
    write_night(tmp_path, 0)
    scatterfit.resume(submit_night(DATES[0]), platform=platform)
    assert read_new_outcomes(DATES[1], 2) == [("promoted", False)]

    write_night(tmp_path, 1, "flipped")
    run_id = submit_night(DATES[1])
    scatterfit.cancel(run_id, platform=platform)
    assert read_new_outcomes(DATES[1], 2) == [("cancelled", True)]
    assert (
        "not promoted" in run_command(tmp_path, "resume", run_id, "--check", exit_status=4).stderr
    )
    assert read_new_outcomes(DATES[1], 4) == [("refused", True)]


def test_check_fails_until_the_newest_night_has_a_good_outcome(tmp_path, job, platform):
    def check_schedules(exit_status):
        return run_command(tmp_path, "schedules", "--check", exit_status=exit_status).stderr

    def train_night(setting, exit_status):
        options = ["--date", day, "--set", setting, "--check"]
        return run_json_command(tmp_path, "train", job, *options, exit_status=exit_status)

    assert "there is no schedule" in check_schedules(4)
    due_time = datetime.now(UTC) - timedelta(hours=2)
    day = due_time.date()
    overrides = {"schedule.time": f"{due_time:%H:%M}", "data.train": "absent"}
    scatterfit.schedule(job, first_date=day, overrides=overrides, platform=platform)
    assert f"clicks for {day} is missing" in check_schedules(4)
    write_night(tmp_path, 0)
    job.write_text(
        tomli_w.dumps({**JOB, "data": {"train": "logs/2024*", "holdout": "logs/holdout*"}})
    )
    train_night("registry.max_normalized_entropy=0.1", 4)
    assert "is refused" in check_schedules(4)
    run_id = train_night("registry.require_approval=true", 0)["run_id"]
    assert "is refused" in check_schedules(4)
    scatterfit.promote("clicks", run_id, platform=platform)
    assert check_schedules(0) == ""
    assert scatterfit.list_schedules(platform=platform)[0].dates[0].outcome == "promoted"
