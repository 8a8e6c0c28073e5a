from dataclasses import replace

import pytest

from simulation.checker import check_history
from simulation.loop import Process
from simulation.world import simulate


@pytest.fixture(autouse=True)
def unwind_simulated_tasks(monkeypatch):
    """End the tasks that a test leaves, which garbage collection would close without a loop."""
    processes = []
    initialize = Process.__init__

    def record_process(process, *arguments):
        initialize(process, *arguments)
        processes.append(process)

    monkeypatch.setattr(Process, "__init__", record_process)
    yield
    while running := [process for process in processes if process.is_alive]:
        for process in running:
            process.kill()
        for loop in dict.fromkeys(process.loop for process in running):
            loop.run_until(lambda: not any(p.tasks for p in processes), loop.now + 10)


@pytest.fixture
def expect_violation(monkeypatch):
    """Return a function that checks a scenario without and with the patches that plant a bug."""

    def check_bug(scenario, patches, promise, text):
        assert check_history(simulate(scenario).history) == []
        for patch in patches:
            monkeypatch.setattr(*patch)
        violations = check_history(simulate(replace(scenario, timeout_seconds=200)).history)
        assert [v for v in violations if v.promise == promise and text in v.message], violations

    return check_bug
