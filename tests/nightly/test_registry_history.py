"""What a registry's history decides does not depend on the runs and models that still exist."""

import asyncio
import math
import os
from contextlib import nullcontext, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from random import Random

import msgspec
import pytest

import scatterfit
from scatterfit.cli.nightly import _describe_outcome
from scatterfit.config.nightly import get_instant
from scatterfit.config.times import MICROSECONDS_PER_DAY, format_time
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.manual_entries import promote_manually, roll_back_registry
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.retention import apply_retention, delete_expired_runs
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.outcome import record_success
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.scheduling.outcome_log import log_outcomes
from scatterfit.service.submission.preparation import submit_job
from scatterfit.storage.memory import MemoryStore
from tests.nightly.idle_nights import count_rows, draw_times, get_date, write_rows
from tests.nightly.test_promotion import compare_stored_metrics, create_finished_run
from tests.service.idle_runs import RecordingLauncher, commit_result
from tests.service.scheduling.test_complete_input import RANGES, ScheduledJob
from tests.service.scheduling.test_layouts import is_waiting

HISTORY_SEEDS = os.environ.get("SCATTERFIT_REGISTRY_SEEDS", "0:1")


@pytest.fixture(autouse=True)
def _add_intercepts(monkeypatch):
    fit = InterceptFit(
        offset=0.0,
        basis="holdout",
        training_calibration_before=1.0,
        holdout_calibration_before=None,
        calibration_range=(1.0, 1.0),
    )
    monkeypatch.setattr("tests.service.idle_runs.Evaluation", partial(Evaluation, intercept=fit))
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


def get_utc_time(now, seconds=None):
    return datetime.fromtimestamp(now if seconds is None else seconds, UTC).timetuple()


def get_level(day):
    return 1.2 if day % 7 < 2 else 1.0


class History(ScheduledJob):
    """Each model has the level of the day `lag_day_count` before its date."""

    def __init__(self, cleanup=None, lag_day_count=1, **data):
        super().__init__(keep_count=2 if cleanup == "retention" else None, **data)
        self.cleanup = cleanup
        self.lag_day_count = lag_day_count
        self.objects = self.platform.store.objects

    async def compare_levels(self, *runs):
        days = ((run.spec.job.date - get_date(0)).days - self.lag_day_count for run in runs)
        return Comparison(*(Metrics(0.4, 0.8, 0.75, get_level(day)) for day in days))

    def train_day(self, day, is_approved=False):
        """Return the run, the gate's failures and the forecast."""

        async def train_and_promote():
            run = await submit_job(self.connection, scatterfit.load_job(self.job, get_date(day)))
            train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
            await commit_result(run, row_count=train.summary.row_count, profile=count_rows(train))
            await record_success(run, await find_latest_control(run), "worker", 0.0)
            outcome = await promote_run(run, self.compare_levels, 0.0)
            if is_approved:
                await promote_manually(run, outcome, 0.0)
            await apply_retention(run)
            return run, outcome.failures, train.summary.forecast_ratio

        result = asyncio.run(train_and_promote())
        if self.cleanup == "deletion":
            self.delete_objects(lambda key: key.startswith(("runs/", "index/", "active/")))
        return result

    def delete_objects(self, is_selected):
        for location in [location for location in self.objects if is_selected(location.key)]:
            del self.objects[location]

    def get_served_date(self):
        return scatterfit.list_models("job", platform=self.platform)[-1].date


def test_verdicts_waits_forecasts_and_models_do_not_depend_on_deletions():
    random = Random(0)
    histories = [History(c, train="logs/dt={date-1}") for c in (None, "retention", "deletion")]
    records = []
    for day in range(1, 20):
        row_count = {8: 300, 9: 300, 12: 20}.get(day, random.randrange(90, 110))
        write_rows(f"logs/dt={get_date(day - 1)}/source=web/part", draw_times(day - 1, row_count))
        if day % 6 in (4, 5):
            write_rows(f"logs/dt={get_date(day - 1)}/source=app/part", draw_times(day - 1, 9, 1))
        is_approved = random.random() < 0.3
        is_undone = day in (3, 15)
        results = []
        for history in histories:
            waits = is_waiting(history, get_date(day))
            _, failures, forecast = history.train_day(day, is_approved)
            if is_undone:
                scatterfit.rollback("job", platform=history.platform)
            results.append((waits, failures, forecast, history.get_served_date()))
        assert results == results[:1] * 3, day
        records.append(results[0])
    assert [day for day, record in enumerate(records, 1) if record[1]] == [12]
    assert records[-1][2] is not None


@pytest.mark.parametrize("seed", range(*map(int, HISTORY_SEEDS.split(":"))))
def test_random_operations_have_the_same_effects_with_and_without_deletions(seed):
    """A rollback goes back one model, as far as `keep_count` guarantees."""
    random = Random(seed)
    data = random.choice([{"train": "logs/dt={date-1}"}, RANGES | {"time": "ts"}])
    histories = [History(cleanup, **data) for cleanup in (None, "retention", "deletion")]
    write_rows(f"logs/dt={get_date(0)}/source=web/part", draw_times(0))
    for day in range(2, 12):
        row_count = random.choice([100, 100, 100, 100, 300, 20])
        for source in random.sample(["web", "app"], random.choice([1, 2, 2, 2])):
            times = draw_times(day - 1, row_count, ord(source[0]))
            write_rows(f"logs/dt={get_date(day - 1)}/source={source}/part", times)
        for _ in range(random.choice([0, 1, 1, 1, 1, 2])):
            is_approved = random.random() < 0.3
            is_undone = random.random() < 0.25
            results = []
            for history in histories:
                waits = is_waiting(history, get_date(day))
                _, failures, forecast = history.train_day(day, is_approved)
                is_served = is_approved or not failures
                if is_undone and is_served:
                    with suppress(InvalidJobError):  # The first model has no previous one.
                        scatterfit.rollback("job", platform=history.platform)
                models = scatterfit.list_models("job", platform=history.platform)
                results.append((waits, failures, forecast, [model.date for model in models]))
            assert results == results[:1] * 3, day


@pytest.mark.parametrize("shape", ["late rows", "late rows by path", "no bounds", "repeated dates"])
def test_forecast_is_for_the_weekday_of_the_date(shape, monkeypatch):
    data = RANGES | {"train_range": ["{date-9}", "{date-1}"]}
    data = {"train": "logs/{date-2}"} if shape == "late rows by path" else data
    history = History(lag_day_count=2, time="ts", **data)
    if shape == "no bounds":
        monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    for day in range(20):
        times = draw_times(day, 400) | draw_times(
            max(0, day - 3), 2 * shape.startswith("late"), seed=1
        )
        if shape == "no bounds":
            rows = (f"{time % 3 == 0:d},{time},{format_time(time)}" for time in sorted(times))
            Path("logs").mkdir(exist_ok=True)
            Path(f"logs/{get_date(day)}").write_text("\n".join(["label,user,ts", *rows]))
        else:
            write_rows(f"logs/{get_date(day)}", times)
        for _ in range((day > 0) * (1 + (shape == "repeated dates"))):
            _, failures, forecast = history.train_day(day + 1)
            assert not failures
        if day >= 15:
            assert math.isclose(forecast, get_level(day + 1) / get_level(day - 1), rel_tol=1e-3)


def test_refresh_of_the_previous_date_does_not_shift_the_forecast():
    history = History(lag_day_count=2, time="ts", train="logs/{date-2}")
    for day in range(16):
        write_rows(
            f"logs/{get_date(day - 1)}", {t - MICROSECONDS_PER_DAY for t in draw_times(day, 400)}
        )
        forecast = history.train_day(day + 1)[2]
        if day == 14:
            write_rows("refresh", draw_times(day + 1, 400, seed=1))
            history.job["data"]["train"] = "refresh"
            assert not history.train_day(day + 1)[1]
            history.job["data"]["train"] = "logs/{date-2}"
    assert math.isclose(forecast, get_level(16) / get_level(14), rel_tol=1e-3)


def create_range_history(day_count, cleanup=None):
    history = History(cleanup, time="ts", **RANGES | {"train_range": ["{date-9}", "{date-1}"]})
    for day in range(day_count + 2):
        write_rows(f"logs/{get_date(day)}", draw_times(day))
    return history, [history.train_day(day + 2)[0].spec.run_id for day in range(day_count)]


def test_retention_stores_the_record_of_a_kept_model_that_has_none():
    history, run_ids = create_range_history(4)
    client, buckets = history.connection.client, history.connection.buckets

    async def read_trained_times():
        return (await read_chain(await open_model(client, buckets, run_ids[-2]))).intervals

    expected = asyncio.run(read_trained_times())
    history.delete_objects(lambda key: "chain" in key)
    asyncio.run(delete_expired_runs(client, buckets, "job", 2))
    assert not any(run_ids[0] in key for _, key in history.objects if key.startswith("models/"))
    assert asyncio.run(read_trained_times()) == expected


def test_retention_changes_nothing_if_it_may_not_delete_models(monkeypatch):
    history, _ = create_range_history(4)
    delete = MemoryStore.delete

    async def delete_permitted_keys(store, bucket, keys):
        if any(key.startswith("models/") for key in keys):
            raise StoreError("AccessDenied")
        await delete(store, bucket, keys)

    monkeypatch.setattr(MemoryStore, "delete", delete_permitted_keys)
    objects = dict(history.objects)
    with pytest.raises(StoreError, match="AccessDenied"):
        asyncio.run(delete_expired_runs(history.connection.client, ["toy"], "job", 2))
    assert history.objects == objects


def test_retention_spares_its_caller_after_a_rollback(monkeypatch):
    history, _ = create_range_history(1)
    history.job["registry"]["keep_count"] = 1

    async def roll_back_and_delete(client, buckets, *arguments):
        await roll_back_registry(client, buckets, "job", None)
        await delete_expired_runs(client, buckets, *arguments)

    monkeypatch.setattr("scatterfit.nightly.retention.delete_expired_runs", roll_back_and_delete)
    run = history.train_day(3)[0]
    assert scatterfit.rollback("job", number=2, platform=history.platform).run_id == run.spec.run_id


@pytest.mark.parametrize("promotion_count", [2, 3])
def test_paused_rollback_serves_no_deleted_model(promotion_count, monkeypatch):
    history, run_ids = create_range_history(2, "retention")
    create_entry = Registry.create_entry

    async def promote_before_entry(registry, entry):
        monkeypatch.setattr(Registry, "create_entry", create_entry)
        for day in range(4, 4 + promotion_count):
            write_rows(f"logs/{get_date(day)}", draw_times(day))
            await asyncio.to_thread(history.train_day, day)
        return await create_entry(registry, entry)

    monkeypatch.setattr(Registry, "create_entry", promote_before_entry)
    client, buckets = history.connection.client, history.connection.buckets
    with (
        pytest.raises(InvalidJobError, match="keep_count") if promotion_count > 2 else nullcontext()
    ):
        asyncio.run(roll_back_registry(client, buckets, "job", None))
    served_id = scatterfit.list_models("job", platform=history.platform)[-1].run_id
    assert (served_id == run_ids[0]) == (promotion_count == 2)
    asyncio.run(open_model(client, buckets, served_id))


def test_keep_count_of_an_older_run_deletes_no_newer_model():
    async def serve_first_run_again():
        store = MemoryStore()
        runs = []
        for day in range(1, 6):
            run_id = f"job-2024010{day}-000000-0123abcd"
            keep_count = 2 if day == 1 else None
            runs.append(await create_finished_run(store, run_id, day, 0.4, keep_count=keep_count))
            await promote_run(runs[-1], compare_stored_metrics, 0.0)
        await roll_back_registry(runs[0].client, ["bucket"], "job", 1)
        objects = dict(store.objects)
        await apply_retention(runs[0])
        assert store.objects == objects

    asyncio.run(serve_first_run_again())


def test_dates_with_several_deleted_models_stay_promoted(monkeypatch):
    history = History("retention", train="logs/{date-1}")
    for day in range(10):
        write_rows(f"logs/{get_date(day)}", draw_times(day))
        for _ in range(2):
            history.train_day(day + 1)
    monkeypatch.setattr("time.time", lambda: get_instant(get_date(10)).timestamp() + 36_000)
    (status,) = scatterfit.list_schedules(platform=history.platform)
    assert [date.outcome for date in status.dates[:10]] == ["promoted"] * 10


@pytest.mark.parametrize("cleanup", ["retention", "deletion"])
def test_date_with_a_deleted_run_stays_refused(cleanup, monkeypatch, capsys):
    history = History("retention" if cleanup == "retention" else None, train="logs/{date-1}")
    for day in range(1, 7):
        now = get_instant(get_date(day)).timestamp() + 36_000
        monkeypatch.setattr("time.time", lambda now=now: now)
        monkeypatch.setattr("time.gmtime", partial(get_utc_time, now))  # Run ids sort by it.
        history.platform.store_time = now
        write_rows(f"logs/{get_date(day - 1)}", draw_times(day - 1, 20 if day == 2 else 100))
        history.train_day(day)
        asyncio.run(log_outcomes(history.connection, "job", now))
        history.delete_objects(lambda key: key.startswith("active/"))
        if cleanup == "deletion":
            history.delete_objects(lambda key: key.startswith(("runs/", "index/")))
    (status,) = scatterfit.list_schedules(platform=history.platform)
    assert (status.dates[4].state, status.dates[4].outcome) == ("unavailable", "refused")
    assert capsys.readouterr().out.count(f'"date":"{get_date(2)}"') == 1
    assert [_describe_outcome(date) for date in status.dates[4:6]] == ["refused", "promoted"]


def test_rollback_undoes_each_entry_of_a_model_that_was_served_twice():
    async def list_served_runs():
        store = MemoryStore()
        runs = [await create_finished_run(store, name, 1, 0.4) for name in "abc"]
        outcomes = [await promote_run(run, compare_stored_metrics, 0.0) for run in runs]
        for index in (1, 2):
            await promote_manually(runs[index], outcomes[index], 0.0)
        run_ids = [
            (await roll_back_registry(runs[0].client, ["bucket"], "job", None)).run_id
            for _ in range(2)
        ]
        with pytest.raises(InvalidJobError, match="no previous model"):
            await roll_back_registry(runs[0].client, ["bucket"], "job", None)
        return run_ids

    assert asyncio.run(list_served_runs()) == ["b", "a"]


def test_rollback_of_a_manual_promotion_keeps_the_models_before_the_restored_one():
    history, run_ids = create_range_history(2)
    scatterfit.promote("job", run_ids[0], platform=history.platform)
    assert scatterfit.rollback("job", platform=history.platform).run_id == run_ids[1]
    run, failures, _ = history.train_day(3)
    assert (run.spec.job.warm_start_run, failures) == (run_ids[0], ())
    scatterfit.rollback("job", number=2, platform=history.platform)
    assert scatterfit.rollback("job", platform=history.platform).run_id == run_ids[0]


@pytest.mark.parametrize("is_gate_alive", [False, True])
def test_abandoned_run_is_served_only_if_its_outcome_says_so(is_gate_alive, monkeypatch):
    create_entry = Registry.create_entry

    async def abandon_before_entry():
        run = await create_finished_run(MemoryStore(), "run", 1, 0.4)

        async def abandon_and_continue(registry, entry):
            monkeypatch.setattr(Registry, "create_entry", create_entry)
            await prune_run(RecordingLauncher(), run, abandon=True)
            if not is_gate_alive:
                raise StoreError("the gate was killed")
            return await create_entry(registry, entry)

        monkeypatch.setattr(Registry, "create_entry", abandon_and_continue)
        with suppress(StoreError):
            assert (await promote_run(run, compare_stored_metrics, 0.0)).is_promoted
        outcomes = [await read_promotion(run)]
        await run.client.delete(run.keys.promotion_copies)
        outcomes.append(await promote_run(run, compare_stored_metrics, 0.0))
        assert [outcome.is_promoted for outcome in outcomes] == [is_gate_alive] * 2
        assert await Registry(run.client, ["bucket"], "job").find_last_number() == is_gate_alive

    asyncio.run(abandon_before_entry())
