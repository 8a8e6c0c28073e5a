"""Isolates the tests from real credentials and from each other, and lists the skipped ones."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import pytest

for name in [name for name in os.environ if name.startswith(("AWS_", "SCATTERFIT_PLATFORM"))]:
    del os.environ[name]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ACCESS_KEY_ID="testing",
    AWS_SECRET_ACCESS_KEY="testing",
    AWS_DEFAULT_REGION="us-east-1",
    SCATTERFIT_CACHE="",
    AWS_CONFIG_FILE=os.devnull,
    AWS_SHARED_CREDENTIALS_FILE=os.devnull,
)


@pytest.fixture(scope="module", autouse=True)
def isolate_module_directory(tmp_path_factory):
    """Keep the emulator of a module's fixtures, which uses `./.scatterfit`, out of the checkout."""
    with contextlib.chdir(tmp_path_factory.mktemp("module")):
        yield


@pytest.fixture(autouse=True)
def isolate_test_directory():
    """Give each test an empty working directory, so that no two tests share an emulator."""
    with contextlib.chdir(tempfile.mkdtemp(dir=Path.cwd())):
        yield


@pytest.fixture(autouse=True)
def unload_import_directory():
    """Otherwise, undoing a later `syspath_prepend` would leave that directory on `sys.path`."""
    yield
    if user_code := sys.modules.get("scatterfit.models.families.pytorch.user_code"):
        user_code._unload_directories()


def pytest_addoption(parser):
    help_text = "write the ids of the skipped tests and modules to this file, for `pytest @FILE`"
    parser.addoption("--skipped-ids", type=Path, metavar="FILE", help=help_text)
    parser.addoption("--slow", action="store_true", help="also run the tests marked as slow")


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: needs minutes or gigabytes, and runs with --slow")


def pytest_runtest_setup(item):
    if item.get_closest_marker("slow") and not item.config.getoption("--slow"):
        pytest.skip("needs minutes or gigabytes: pass --slow")


def pytest_terminal_summary(terminalreporter, config):
    if path := config.getoption("--skipped-ids"):
        node_ids = {report.nodeid for report in terminalreporter.stats.get("skipped", [])}
        path.write_text("".join(f"{node_id}\n" for node_id in sorted(node_ids)))
