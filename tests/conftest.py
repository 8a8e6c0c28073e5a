"""Keeps every AWS client away from real credentials, and lists skipped tests for `.ci/run`."""

import os
from pathlib import Path

for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ACCESS_KEY_ID="testing",
    AWS_SECRET_ACCESS_KEY="testing",
    AWS_DEFAULT_REGION="us-east-1",
    AWS_CONFIG_FILE=os.devnull,
    AWS_SHARED_CREDENTIALS_FILE=os.devnull,
)


def pytest_addoption(parser):
    help_text = "write the ids of the skipped tests and modules to this file, for `pytest @FILE`"
    parser.addoption("--skipped-ids", type=Path, metavar="FILE", help=help_text)


def pytest_terminal_summary(terminalreporter, config):
    if path := config.getoption("--skipped-ids"):
        node_ids = {report.nodeid for report in terminalreporter.stats.get("skipped", [])}
        path.write_text("".join(f"{node_id}\n" for node_id in sorted(node_ids)))
