"""An attached client ends its own requests at the cost limit, even if no worker is alive."""

import asyncio

from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.usage import UsageEntry
from scatterfit.service.runs import follow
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
