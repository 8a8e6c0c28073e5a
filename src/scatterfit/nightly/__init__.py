"""The records and decisions of nightly training: schedules, warm starts, gate and registry."""
