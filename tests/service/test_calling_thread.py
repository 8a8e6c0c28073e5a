"""The Python API in a thread that outlives the main thread."""

import subprocess
import sys

import pytest

from tests.jobs import write_job

PROGRAM = """
import threading
import scatterfit

def train_job():
    threading.main_thread().join()
    print(train("job.toml").state)

train = scatterfit.train
threading.Thread(target=train_job).start()
"""


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Python stops all executors when the main thread ends",
)
def test_train_succeeds_after_the_main_thread_has_ended(tmp_path):
    write_job(tmp_path, training={"shard_count": 1})
    command = [sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=600)
    assert process.stdout == "succeeded\n"
