import math

import pytest

from scatterfit.worker.liveness.takeover import Holder, MissingTask, Observer, compute_takeover_time

TASK = MissingTask(reads_rows=True, ready_time=100, depth=0, is_owner_launch_root=True)
OBSERVER = Observer(
    launch_time=95,
    round_start_time=100,
    last_outage_time=-math.inf,
    startup_seconds=2,
    row_phase_seconds=1,
    merge_phase_seconds=2,
    worker_count=100,
    takeover_count=0,
)
OLD_HOLDER = Holder(claim_kind="launch", claim_time=50, claim_age_rounds=5)


@pytest.mark.parametrize(
    ("holder", "expected_time"),
    [
        (None, 101.8),
        (OLD_HOLDER, 101.8),
        (Holder(), 107),
        (Holder(claim_kind="launch", claim_time=100), 103.55),
        (Holder(claim_kind="takeover", claim_time=50, claim_age_rounds=5), 103.5),
        (OLD_HOLDER._replace(heartbeat_time=110, heartbeat_interval_seconds=2), 115),
    ],
)
def test_the_last_timeout_decides(holder, expected_time):
    assert compute_takeover_time(TASK, OBSERVER, holder) == pytest.approx(expected_time)


def test_an_outage_postpones_the_takeover():
    observer = OBSERVER._replace(last_outage_time=120)
    assert compute_takeover_time(TASK, observer, OLD_HOLDER) == 125


def test_a_direct_consumer_with_no_extra_work_goes_first():
    first_time = compute_takeover_time(TASK, OBSERVER, OLD_HOLDER)
    assert compute_takeover_time(TASK._replace(depth=1), OBSERVER, OLD_HOLDER) > first_time
    assert compute_takeover_time(TASK, OBSERVER._replace(takeover_count=1), OLD_HOLDER) > first_time
