"""A night's outcome follows from the scheduled job and the served lineage."""

import asyncio
import datetime
import json
from contextlib import nullcontext
from functools import partial
from itertools import count
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

import scatterfit
from scatterfit.errors import InvalidInputError, StoreError
from scatterfit.nightly.manual_entries import promote_manually
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.schedules import Submission, SubmissionKeys, get_schedule_location
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import open_run
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.service.scheduling import operations
from scatterfit.service.scheduling.outcome_log import log_outcomes
from scatterfit.service.scheduling.submission import submit_scheduled_job
from scatterfit.storage.client import StoreClient
from scatterfit.storage.memory import MemoryStore
from scatterfit.storage.restricted_client import RestrictedClient
from tests.nightly.test_promotion import compare_stored_metrics, create_finished_run, roll_back
from tests.service.idle_runs import RecordingLauncher, commit_result, start_idle_run

DATE = datetime.date(2024, 1, 2)
NOW = datetime.datetime(2024, 1, 2, 12, tzinfo=datetime.UTC).timestamp()
JOB = {"data": {"train": "a", "holdout": "b"}, "schedule": {"time": "02:00"}, "registry": {}}
APPROVAL_JOB = JOB | {"registry": {"require_approval": True}}
KEYS = SubmissionKeys("bucket", "job", DATE)


class Nights:
    """A schedule from `DATE` in a store in memory."""

    def __init__(self):
        self.store = MemoryStore(lambda: NOW)
        platform = SimpleNamespace(
            shares_client_disk=True, fetch_fleet_report=AsyncMock(return_value=None)
        )
        client = StoreClient(self.store, Random(0))
        self.connection = SimpleNamespace(client=client, buckets=("bucket",), platform=platform)
        self.connection.open_run = lambda run_id: open_run(client, ["bucket"], run_id)
        self.connection.restricted_client = RestrictedClient(self.store, Random())
        self.run_ids = (f"job-20240102-{index:06}-0123abcd" for index in count())

    def start_run(self, registry):
        return asyncio.run(
            start_idle_run(self.store, next(self.run_ids), NOW, date=DATE, registry=registry)
        )

    def train_day(self, day, log_loss=0.4, submit_time=NOW, **registry):
        run_id = next(self.run_ids)
        run = asyncio.run(
            create_finished_run(self.store, run_id, day, log_loss, None, submit_time, **registry)
        )
        asyncio.run(promote_run(run, compare_stored_metrics, 0.0))
        return run

    def submit_date(self):
        return asyncio.run(submit_scheduled_job(self.connection, "job", DATE))

    def list_outcomes(self):
        return [day.outcome for day in scatterfit.list_schedules()[0].dates]

    def read_logged_outcomes(self, capsys):
        for _ in range(2):
            asyncio.run(log_outcomes(self.connection, "job", NOW))
        return [json.loads(line)["outcome"] for line in capsys.readouterr().out.splitlines()]


@pytest.fixture
def nights(monkeypatch):
    nights = Nights()
    monkeypatch.setattr("time.time", lambda: NOW)
    monkeypatch.setattr(operations, "open_connection", lambda *_: nullcontext(nights.connection))
    nights.train_day(1)
    scatterfit.schedule(JOB, first_date=DATE)
    return nights


def test_trial_without_the_registry_does_not_hide_a_refusal(nights):
    nights.train_day(2, 0.5)
    trial = nights.start_run(registry=None)
    asyncio.run(commit_result(trial))
    assert asyncio.run(resume_run(RecordingLauncher(), trial)).state == "succeeded"
    assert nights.list_outcomes() == ["refused"]


def test_running_repetition_does_not_hide_a_good_outcome(nights):
    nights.train_day(2, require_approval=True)
    nights.start_run(registry={})
    assert nights.list_outcomes() == ["awaiting_approval"]


def test_outcome_follows_the_served_lineage(nights):
    run = nights.train_day(2)
    asyncio.run(roll_back(run))
    assert nights.list_outcomes() == ["rolled_back"]
    nights.train_day(2, 0.5)
    assert nights.list_outcomes() == ["refused"]
    asyncio.run(roll_back(run, 2))
    assert nights.list_outcomes() == ["promoted"]


def test_later_schedule_time_keeps_a_date_that_has_started(nights):
    nights.train_day(2, 0.5)
    asyncio.run(nights.store.put(KEYS.started_marker, b""))
    scatterfit.schedule(JOB | {"schedule": {"time": "23:00"}})
    assert nights.list_outcomes() == ["refused"]


def test_replacement_of_a_damaged_schedule_keeps_the_due_date(nights):
    asyncio.run(nights.store.put(get_schedule_location("bucket", "job"), b"damaged"))
    assert scatterfit.schedule(JOB).first_date == DATE
    assert nights.list_outcomes() == ["missing"]


def test_log_has_the_outcomes_of_manual_runs_and_needs_no_submission_record(nights, capsys):
    for location in (KEYS.started_marker, KEYS.submission):
        asyncio.run(nights.store.put(location, b"damaged"))
    for log_loss, expected in ((0.5, "refused"), (0.5, "refused"), (0.4, "promoted")):
        nights.train_day(2, log_loss)
        assert nights.read_logged_outcomes(capsys) == [expected]


def test_log_repeats_an_outcome_that_follows_a_resume(nights, capsys):
    run = nights.start_run(registry={})
    for _ in range(2):
        asyncio.run(cancel_run(RecordingLauncher(), run))
        assert nights.read_logged_outcomes(capsys) == ["cancelled"]
        asyncio.run(resume_run(RecordingLauncher(), run))


def test_scheduled_run_counts_after_the_job_has_gained_a_registry(nights):
    run = nights.start_run(registry=None)
    asyncio.run(nights.store.put(KEYS.submission, encode_record(Submission(run.spec.run_id))))
    asyncio.run(commit_result(run))
    asyncio.run(resume_run(RecordingLauncher(), run))
    assert nights.list_outcomes() == ["succeeded"]


def test_log_has_the_rollback_of_a_promoted_date(nights, capsys):
    run = nights.train_day(2)
    outcomes = nights.read_logged_outcomes(capsys)
    asyncio.run(roll_back(run))
    assert outcomes + nights.read_logged_outcomes(capsys) == ["promoted", "rolled_back"]
    for number, expected in ((2, "promoted"), (1, "rolled_back"), (2, "promoted")):
        asyncio.run(roll_back(run, number))
        assert nights.read_logged_outcomes(capsys) == [expected]
    nights.train_day(3)
    assert nights.read_logged_outcomes(capsys) == []


def test_log_has_each_date_of_an_outage_once(nights, capsys):
    nights.train_day(2)
    assert nights.read_logged_outcomes(capsys) == ["promoted"]
    for _ in range(2):
        asyncio.run(log_outcomes(nights.connection, "job", NOW + 4 * 86_400))
    lines = list(map(json.loads, capsys.readouterr().out.splitlines()))
    assert [line["date"] for line in lines] == [f"2024-01-0{day}" for day in range(3, 7)]
    assert all(line["outcome"] == "missing" and line["needs_attention"] for line in lines)


def test_refused_repetition_replaces_a_model_that_awaits_approval(nights):
    nights.train_day(2, require_approval=True)
    nights.train_day(2, 0.5)
    assert nights.list_outcomes() == ["refused"]


def test_earlier_run_that_awaits_approval_does_not_hide_a_rollback(nights):
    nights.train_day(2, require_approval=True)
    asyncio.run(roll_back(nights.train_day(2)))
    assert nights.list_outcomes() == ["rolled_back"]
    nights.train_day(2, require_approval=True)
    assert nights.list_outcomes() == ["rolled_back"]


@pytest.mark.parametrize("job", [JOB, APPROVAL_JOB])
@pytest.mark.parametrize("failure", ["refused", "cancelled", "missing"])
def test_failure_stays_until_its_repetition_is_approved(nights, job, failure):
    scatterfit.schedule(job)
    if failure == "refused":
        nights.train_day(2, 0.5)
    elif failure == "cancelled":
        asyncio.run(cancel_run(RecordingLauncher(), nights.start_run(registry={})))
    else:
        with pytest.raises(InvalidInputError, match="no input file"):
            nights.submit_date()
    run = nights.train_day(2, require_approval=True)
    assert nights.list_outcomes() == [failure]
    asyncio.run(promote_manually(run, asyncio.run(read_promotion(run)), NOW))
    assert nights.list_outcomes() == ["promoted"]


def test_run_on_other_input_does_not_replace_the_submission(nights):
    nights.train_day(2)
    scatterfit.schedule(JOB | {"data": {"train": "other", "holdout": "b"}})
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


def test_rolled_back_date_is_not_submitted_again_after_its_run_is_lost(nights):
    nights.run_ids = iter(["job-20240102-020100-0123abcd"])
    run = nights.train_day(2)
    asyncio.run(roll_back(run))
    asyncio.run(nights.connection.client.delete([run.keys.index_marker, *run.keys.spec_copies]))
    assert nights.submit_date() == run.spec.run_id


def test_reader_of_the_registry_needs_no_access_to_its_markers(nights, monkeypatch):
    run = nights.train_day(2)

    async def list_permitted_objects(prefix, list_objects=nights.store.list_objects):
        if "registry/" not in prefix.key:
            raise StoreError("AccessDenied")
        return await list_objects(prefix)

    monkeypatch.setattr(nights.store, "list_objects", list_permitted_objects)
    with pytest.raises(StoreError, match="AccessDenied"):
        asyncio.run(roll_back(run))
    assert [entry.number for entry in scatterfit.list_models("job")] == [1, 2]


@pytest.mark.parametrize("outcome", ["promoted", "rolled_back"])
def test_late_submission_keeps_the_operators_model(nights, outcome):
    run = nights.train_day(2)
    if outcome == "rolled_back":
        asyncio.run(roll_back(run))
    assert nights.submit_date() == run.spec.run_id
    assert asyncio.run(nights.connection.client.head(KEYS.started_marker))
    assert nights.list_outcomes() == [outcome]


def test_late_submission_waits_for_the_operators_run_and_replaces_a_bad_one(nights):
    nights.train_day(2, 0.5)
    run = nights.start_run(registry={})
    assert nights.submit_date() == run.spec.run_id
    assert not asyncio.run(nights.connection.client.head(KEYS.started_marker))
    asyncio.run(cancel_run(RecordingLauncher(), run))
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


def test_run_before_the_schedules_time_does_not_replace_the_submission(nights):
    nights.train_day(2)
    scatterfit.schedule(JOB | {"schedule": {"time": "13:00"}})
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


def test_date_stays_rolled_back_after_its_run_is_deleted(nights):
    run = nights.train_day(2)
    asyncio.run(roll_back(run))
    asyncio.run(nights.connection.client.delete([run.keys.index_marker, *run.keys.spec_copies]))
    assert nights.list_outcomes() == ["rolled_back"]


@pytest.mark.parametrize("max_delay_seconds", [1, 86_400])
def test_deleted_run_keeps_its_logged_refusal(nights, capsys, max_delay_seconds):
    config = JOB["schedule"] | {"max_delay_seconds": max_delay_seconds}
    scatterfit.schedule(JOB | {"schedule": config})
    run = nights.train_day(2, 0.5)
    assert nights.read_logged_outcomes(capsys) == ["refused"]
    asyncio.run(nights.connection.client.delete([run.keys.index_marker, *run.keys.spec_copies]))
    assert nights.list_outcomes() == ["refused"]
    assert nights.read_logged_outcomes(capsys) == []
    nights.train_day(2)
    assert nights.list_outcomes() == ["promoted"]


def test_early_run_with_a_later_marker_does_not_replace_the_submission(nights):
    nights.train_day(2, submit_time=NOW - 11 * 3600)
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


def test_run_that_listed_its_logs_early_does_not_replace_the_submission(nights, monkeypatch):
    create_spec = partial(RunSpec, listing_time=NOW - 11 * 3600)
    monkeypatch.setattr("tests.service.idle_runs.RunSpec", create_spec)
    nights.train_day(2)
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


@pytest.mark.parametrize("job", [JOB, APPROVAL_JOB])
def test_unapproved_run_neither_replaces_nor_delays_the_submission(nights, job):
    scatterfit.schedule(job)
    nights.train_day(2, require_approval=True)
    nights.start_run(registry={"require_approval": True})
    with pytest.raises(InvalidInputError, match="no input file"):
        nights.submit_date()


def test_approved_run_replaces_the_submission(nights):
    run = nights.train_day(2, require_approval=True)
    asyncio.run(promote_manually(run, asyncio.run(read_promotion(run)), NOW))
    assert nights.submit_date() == run.spec.run_id
