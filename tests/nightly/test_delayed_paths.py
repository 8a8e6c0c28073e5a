"""A chain with a label delay trains each file once if only its path has a time."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from scatterfit.protocol.inputs import Inputs
from tests.nightly.idle_nights import IdlePlatform, draw_times, finish_run, get_date, write_rows
from tests.nightly.test_chain import submit_night


@pytest.mark.parametrize("delay_hours", [1, 24, 30, 48])
def test_each_night_selects_only_the_days_that_were_open_or_absent(delay_hours):
    platform = IdlePlatform()
    keys = {"train_range": ["{date-8}", "{date}"], "label_cutoff": "{date}"}
    keys["label_delay_seconds"] = 3600 * delay_hours
    open_day_count = (delay_hours - 1) // 24
    for day in range(3):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    for day in range(3, 7):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
        run = submit_night(platform, day + 1, **keys)
        files = msgspec.json.decode(run.spec.inputs, type=Inputs).train.files
        expected_days = range(0 if day == 3 else day - open_day_count, day + 1)
        directories = [Path(file.name).parent.name for file in files]
        assert directories == [f"dt={get_date(index)}" for index in expected_days]
        asyncio.run(finish_run(run))
