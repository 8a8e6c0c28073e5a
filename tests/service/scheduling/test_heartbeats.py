"""The watchdog starts one submission at a time, and reports one that was killed."""

import asyncio
import threading
import time

import pytest

import scatterfit
from scatterfit.nightly.schedules import SubmissionKeys
from scatterfit.protocol.records import encode_record
from scatterfit.service import events
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling import heartbeats, submission
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_schedule_mirror import SchedulePlatform


class Watchdog:
    """A schedule whose first submission was requested at second 0 of a simulated clock."""

    def __init__(self, monkeypatch):
        self.start_time = time.time() // 86_400 * 86_400 + 3 * 3600
        self.seconds = 0
        monkeypatch.setattr(time, "time", lambda: self.start_time + self.seconds)
        self.platform = SchedulePlatform(("first",), MemoryStore(time.time))
        self.platform.schedule_job()
        self.connection = Connection(self.platform)
        assert self.count_submissions(0) == 1
        (self.action,) = self.platform.actions
        self.location = SubmissionKeys("first", "clicks", self.action.date).heartbeat

    def count_submissions(self, seconds):
        self.seconds = seconds
        return len(self.platform.run_watchdog())

    def get_reason(self):
        return scatterfit.list_schedules(platform=self.platform)[0].dates[0].reason


@pytest.mark.parametrize(
    ("seconds", "cause"), [(890, "at its lifetime of 900 s"), (200, "10240 MB")]
)
def test_killed_submission_has_a_reason_and_no_concurrent_retry(seconds, cause, monkeypatch):
    watchdog = Watchdog(monkeypatch)
    for start in range(0, 3000, 1000):
        for elapsed_seconds in range(0, seconds + 1, 10):
            watchdog.seconds = start + elapsed_seconds
            data = encode_record(heartbeats.SubmissionHeartbeat(elapsed_seconds))
            asyncio.run(watchdog.connection.client.put(watchdog.location, data))
            if elapsed_seconds % 100 == 0:
                assert watchdog.count_submissions(watchdog.seconds + 5) == 0
        assert watchdog.count_submissions(start + 1000) == 1
        assert cause in watchdog.get_reason()
        assert f"after about {seconds} s" in watchdog.get_reason()


def test_submission_that_blocks_its_loop_is_running_until_it_fails(monkeypatch):
    watchdog = Watchdog(monkeypatch)
    store = watchdog.platform.store
    put = store.put
    has_heartbeat = threading.Event()
    submission_counts = []

    async def record_write(location, data):
        write_seconds = watchdog.seconds
        await put(location, data)
        if location == watchdog.location and write_seconds == 500:
            has_heartbeat.set()

    async def block_and_fail(*_):
        watchdog.seconds = 500
        assert has_heartbeat.wait(60)
        submission_counts.append(await asyncio.to_thread(watchdog.count_submissions, 510))
        raise MemoryError("allocation failed")

    monkeypatch.setattr(store, "put", record_write)
    monkeypatch.setattr(heartbeats, "HEARTBEAT_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(submission, "check_input_complete", block_and_fail)
    with pytest.raises(MemoryError):
        asyncio.run(events.handle_action(watchdog.connection, watchdog.action))
    assert submission_counts == [0]
    assert watchdog.count_submissions(511) == 1
    assert watchdog.get_reason() == "MemoryError('allocation failed')"
