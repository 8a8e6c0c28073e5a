"""`registry.keep_count` while a submission that has chosen its base has not started its run."""

import asyncio

import pytest

from scatterfit.config.job import load_job
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.retention import delete_expired_runs
from scatterfit.protocol.model_copies import open_model
from scatterfit.service.connection import Connection
from scatterfit.service.submission import preparation
from tests.nightly.idle_nights import (
    IdlePlatform,
    commit_rows,
    create_job,
    draw_times,
    finish_run,
    get_date,
    write_rows,
)
from tests.nightly.test_chain import DAY


class Nights:
    def __init__(self):
        self.platform = IdlePlatform()
        self.connection = Connection(self.platform)
        self.store_arguments = self.connection.client, self.connection.buckets
        for day in range(6):
            write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))

    async def submit_day(self, day):
        job = load_job(create_job(train=DAY), get_date(day))
        return await preparation.submit_job(self.connection, job)

    async def promote_day(self, day):
        run = await self.submit_day(day)
        await finish_run(run)
        await delete_expired_runs(*self.store_arguments, run.spec.job.name, 1)
        return run.spec.run_id

    def pause_after(self, monkeypatch, function_name, pause_seconds=0):
        """Promote three days when the next submission returns from `function_name`."""
        function = getattr(preparation, function_name)

        async def call_and_pause(*arguments):
            monkeypatch.setattr(preparation, function_name, function)
            result = await function(*arguments)
            self.platform.store_time += pause_seconds
            for day in (2, 3, 4):
                await self.promote_day(day)
            return result

        monkeypatch.setattr(preparation, function_name, call_and_pause)


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


def test_base_stays_from_the_upload_until_the_run_ends(monkeypatch):
    nights = Nights()

    async def submit_with_pause():
        base_id = await nights.promote_day(1)
        nights.pause_after(monkeypatch, "upload_inputs")
        run = await nights.submit_day(2)
        assert run.spec.job.warm_start_run == base_id
        await open_model(*nights.store_arguments, base_id)
        await commit_rows(run)
        await run.client.delete([run.keys.get_active_marker(0)])
        await nights.promote_day(5)
        with pytest.raises(InvalidJobError):
            await open_model(*nights.store_arguments, base_id)

    asyncio.run(submit_with_pause())


@pytest.mark.parametrize(
    ("function_name", "pause_seconds"), [("freeze_job", 0), ("upload_inputs", 25 * 3600)]
)
def test_submission_starts_no_run_on_a_deleted_base(monkeypatch, function_name, pause_seconds):
    nights = Nights()

    async def submit_with_pause():
        base_id = await nights.promote_day(1)
        nights.pause_after(monkeypatch, function_name, pause_seconds)
        with pytest.raises(InvalidJobError, match=rf"{base_id}.*keep_count"):
            await nights.submit_day(2)

    asyncio.run(submit_with_pause())
