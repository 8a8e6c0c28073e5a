"""A call in a new interpreter returns a result or raises, whatever the function does."""

import os
import sys
from functools import partial

import pytest

from scatterfit.core.subprocesses import call_in_subprocess
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.registry import check_job_name


def test_output_does_not_alter_the_result():
    assert call_in_subprocess(partial(os.write, 1, b"text"), sys.path) == 4


def test_expected_error_keeps_its_type():
    with pytest.raises(InvalidJobError, match="not a job name"):
        call_in_subprocess(partial(check_job_name, "/"), sys.path)


@pytest.mark.parametrize("status", [0, 9])
def test_exit_is_an_error(status):
    with pytest.raises(ChildProcessError, match=f"status {status}"):
        call_in_subprocess(partial(os._exit, status), sys.path)
