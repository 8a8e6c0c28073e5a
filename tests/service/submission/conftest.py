from pathlib import Path

import pytest

from tests.invocations import list_failed_invocations


@pytest.fixture(autouse=True)
def check_invocations(isolate_test_directory, tmp_path):
    """These tests inject no fault, so no invocation may crash or run out of memory."""
    directories = (Path.cwd(), tmp_path)
    yield
    assert [failure for path in directories for failure in list_failed_invocations(path)] == []
