"""The emulator on a build of Python that lacks `os.pidfd_open`."""

import json
import os
import subprocess
import sys
from multiprocessing.connection import wait

import pytest

from scatterfit.emulator.pidfd import open_pidfd


def test_descriptor_is_readable_after_the_exit():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        descriptor = open_pidfd(process.pid)
        assert not wait([descriptor], 0)
    assert wait([descriptor], 0)
    assert not os.get_inheritable(descriptor)
    os.close(descriptor)
    with pytest.raises(ProcessLookupError):
        open_pidfd(process.pid)


def test_job_trains_without_os_pidfd_open(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import os\nvars(os).pop('pidfd_open', None)\n")
    (tmp_path / "rows.csv").write_text("label,site\n" + "1,a\n0,b\n0,c\n" * 200)
    (tmp_path / "job.toml").write_text('[data]\ntrain = "rows.csv"\ncategorical = ["site"]\n')
    process = subprocess.run(
        [sys.executable, "-m", "scatterfit", "train", "job.toml", "--json"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert process.returncode == 0, process.stderr
    assert json.loads(process.stdout)["row_count"] == 600
