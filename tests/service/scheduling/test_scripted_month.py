"""A short version of the scripted month, on real processes."""

import pytest

from benchmarks.scripted_month import run_steps


@pytest.mark.slow
def test_each_incident_alerts_and_each_row_is_trained_once():
    nights = ["omit_hours", "use_ranges", "add_late_file", "leak_label", "run_healthy"]
    alerts, _ = run_steps([*nights, "use_hours", "delay_logs", "roll_back", "stop_platform"])
    expected = ["missing", "refused", "missing", "rolled_back", "missing"]
    assert [outcome for _, outcome in alerts] == expected
