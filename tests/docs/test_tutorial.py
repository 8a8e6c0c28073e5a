"""Runs the code blocks of the tutorial as printed, in one shell."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from scatterfit.emulator.ports import reserve_port

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"
# A failed command must not leave the server running.
STOP_JOBS_AT_EXIT = "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n"


def convert_to_script(page):
    """Return a script of the `sh` and `python` blocks. A `toml` block is saved as job.toml."""
    commands = []
    for language, code in re.findall(r"^```(\w+)\n(.*?)^```", page, re.MULTILINE | re.DOTALL):
        commands_by_language = {
            "sh": code,
            "python": f"python -c {shlex.quote(code)}",
            "toml": f"printf %s {shlex.quote(code)} > job.toml",
            "text": "",  # Sample output.
        }
        commands.append(commands_by_language[language])
    return "\n".join(commands)


@pytest.fixture
def port():
    """The server starts a minute later, and another test must not get its port meanwhile."""
    with reserve_port("127.0.0.1") as reserved_port:
        yield reserved_port


@pytest.mark.skipif(shutil.which("curl") is None, reason="the tutorial needs curl")
def test_tutorial_leads_to_a_served_model(tmp_path, port):
    # The first section installs the package, which the environment of the tests already has.
    page = TUTORIAL.read_text()
    script = convert_to_script(page[page.index("## 2.") :])
    script = STOP_JOBS_AT_EXIT + re.sub(r"\b8000\b", str(port), script)
    environment = dict(os.environ, no_proxy="127.0.0.1")
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment.pop("SCATTERFIT_PLATFORM", None)
    process = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=tmp_path,
        env=environment,
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert process.returncode == 0, process.stderr

    # `reference`, `train` and `status` report one model.
    digests = re.findall(r"^model digest +(\w+)", process.stdout, re.MULTILINE)
    assert digests == [digests[0]] * 3
    assert "<svg" in (tmp_path / "report.html").read_text()
    predictions = np.loadtxt(tmp_path / "predictions.txt")
    holdout_row_count = pq.read_table(tmp_path / "logs" / "holdout").num_rows
    assert predictions.shape == (holdout_row_count, 2)
    assert np.all((predictions > 0) & (predictions < 1))

    # The server answers with the trained model, and with the probabilities that Python printed.
    response = json.loads((tmp_path / "response.json").read_text())
    outputs = {output["name"]: output["data"] for output in response["outputs"]}
    assert response["model_version"] == digests[0]
    assert str(outputs["prediction_clicked"]) in process.stdout.splitlines()
