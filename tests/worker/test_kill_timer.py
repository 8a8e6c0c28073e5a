"""The kill timer, in a real process."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import os, signal, time
from scatterfit.worker.kill_timer import open_kill_timer
with open_kill_timer() as set_timeout:
    set_timeout(1.5)
    {statement}
time.sleep(2)
"""


@pytest.mark.parametrize(
    ("statement", "expected_status"),
    [
        ("os.kill(os.getpid(), signal.SIGSTOP)", -signal.SIGKILL),
        ("set_timeout(900); time.sleep(2); os._exit(0)", 0),
        ("pass", 0),
    ],
    ids=["stopped", "renewed", "closed"],
)
def test_timer_kills_only_a_process_that_lets_it_expire(statement, expected_status):
    command = [sys.executable, "-c", PROGRAM.format(statement=statement)]
    assert subprocess.run(command, timeout=60, check=False).returncode == expected_status
