import asyncio
import time

from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.ledger import Ledger
from scatterfit.emulator.functions.limits import parse_function_name
from scatterfit.emulator.functions.queue import InvocationQueue


class RecordingQueue(InvocationQueue):
    """Has unlimited capacity, and a warm environment for the payload `warm`."""

    def __init__(self, ledger):
        super().__init__(ledger, 1000)
        self.start_times = []

    def has_capacity(self):
        return True

    def _needs_new_environment(self, invocation):
        return invocation.payload != b"warm"

    def _start_invocation(self, invocation):
        self.start_times.append(time.monotonic())


def test_only_new_environments_wait_for_the_scaling_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.core.function_hosts.NEW_ENVIRONMENT_BURST_COUNT", 2)
    monkeypatch.setattr("scatterfit.core.function_hosts.NEW_ENVIRONMENTS_PER_SECOND", 2)

    async def submit_invocations(queue):
        function = parse_function_name("worker-128mb-1s")
        cold, warm = (Invocation("id", function, None, payload) for payload in (b"cold", b"warm"))
        for invocation in (cold, warm, warm, cold):
            queue.submit_invocation(invocation)
        assert (queue.can_start(warm), queue.can_start(cold)) == (True, False)
        queue.submit_invocation(cold)
        queue.submit_invocation(cold)
        assert len(queue.start_times) == 4
        async with asyncio.timeout(30):
            while len(queue.start_times) < 6:
                await asyncio.sleep(0.01)

    ledger = Ledger(tmp_path / "ledger")
    queue = RecordingQueue(ledger)
    asyncio.run(submit_invocations(queue))
    ledger.close()
    assert queue.start_times[-1] - queue.start_times[0] > 0.99
