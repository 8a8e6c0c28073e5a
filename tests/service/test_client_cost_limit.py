"""An attached client ends its own requests at the cost limit, even if no worker is alive."""

import asyncio
from functools import partial
from types import SimpleNamespace

from scatterfit.core.concurrency import TaskScope
from scatterfit.fleet import deaths
from scatterfit.platforms.interface import FleetReport
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.usage import UsageEntry
from scatterfit.service.runs import follow
from scatterfit.service.runs.liveness import find_dead_launch
from tests.service.idle_runs import RecordingLauncher, start_idle_run


def test_client_records_the_limit_without_a_worker_or_the_watchdog(monkeypatch):
    monkeypatch.setattr(follow, "_act_as_watchdog", lambda *_: asyncio.Event().wait())

    async def follow_idle_run():
        run = await start_idle_run(limits={"max_cost_usd": 0.001})
        await run.client.put(UsageEntry("worker", 0, 0.001, True).get_location(run.keys), b"")
        await asyncio.wait_for(follow.follow_run(RecordingLauncher(), run, lambda _: None), 30)
        return await find_latest_control(run)

    control = asyncio.run(follow_idle_run())
    assert control.state == "stalled"
    assert "max_cost_usd = 0.001" in control.reason


def test_polls_for_the_death_of_a_fleet_send_no_listing(monkeypatch):
    monkeypatch.setattr(deaths, "FLEET_POLL_SECONDS", 0)

    async def count_listings():
        run = await start_idle_run()
        list_counts = asyncio.Queue()

        async def fetch_fleet_report(_):
            list_counts.put_nowait(run.client.usage.requests.list)
            return FleetReport(0, 0.0, 0.0, [], launch_epochs=frozenset())

        platform = SimpleNamespace(fetch_fleet_report=fetch_fleet_report)
        launcher = RecordingLauncher()
        launcher.invoke_and_watch = launcher.invoke
        watcher = deaths.DeathWatcher(launcher, partial(find_dead_launch, platform))
        async with TaskScope() as scope:
            scope.start(follow.follow_run(launcher, run, lambda _: None, watcher))
            return {await list_counts.get() for _ in range(20)}

    assert len(asyncio.run(count_listings())) <= 3
