from dataclasses import replace

import pytest

from simulation.checker import check_history
from simulation.world import simulate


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
