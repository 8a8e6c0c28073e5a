"""A second run of a date whose first run has lost its base."""

from functools import partial

import pytest

from scatterfit.errors import InvalidJobError
from tests.nightly import idle_nights
from tests.nightly.idle_nights import IdlePlatform, draw_times, get_date, write_rows
from tests.nightly.test_chain import DAY, delete_objects


def test_second_run_of_a_date_needs_a_deleted_base_only_to_replace_the_first():
    platform = IdlePlatform()
    run_night = partial(idle_nights.run_night, platform)
    for day in range(2):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    write_rows("stream", draw_times(2))
    base = run_night(1, train=DAY)
    night = run_night(2, train=DAY)
    delete_objects(platform, lambda key: f"/{base.run_id}/" in key)
    with pytest.raises(InvalidJobError, match=rf"{base.run_id}.*keep_count.*warm_start = false"):
        run_night(2, train=DAY)
    assert run_night(2, train="stream").base_run_id == night.run_id
