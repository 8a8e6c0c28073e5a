import asyncio
from random import Random

from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.rounds.waiting import Waiter
from scatterfit.worker.timing import Durations, Progress


def test_reader_that_is_later_than_usual_does_not_sleep(monkeypatch):
    tasks = [Task(1, Step.CONTRIBUTION, index) for index in range(20)]
    sleep_durations = []

    async def record_sleep(seconds):
        sleep_durations.append(seconds)

    async def read_output(task):
        return task

    async def read_all():
        durations = Durations({"read delay": 1.0})
        waiter = Waiter(durations, Progress(), Random(0), 3008, False, lambda _: False)
        return await waiter.read_all("read", tasks, read_output)

    monkeypatch.setattr(asyncio, "sleep", record_sleep)
    assert asyncio.run(read_all()) == tasks
    assert sleep_durations == []
