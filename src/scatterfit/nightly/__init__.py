"""Training night after night: schedules, warm starts, the promotion gate and the registry."""
