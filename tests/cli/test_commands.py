"""What the command line does around a run."""

import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from scatterfit.cli import display
from scatterfit.core.metrics import Metrics
from scatterfit.service.status import RunResult
from tests.jobs import COMMAND, run_command, run_json_command, write_job


def test_help_starts_with_the_first_commands_of_a_user(tmp_path):
    commands = run_command(tmp_path, "-h").stdout.partition("Commands:")[2]
    assert re.findall(r"^  (\w+)", commands, re.MULTILINE)[:3] == ["init", "demo", "train"]


def test_version_is_printed(tmp_path):
    assert re.fullmatch(r"scatterfit \d\S+\n", run_command(tmp_path, "--version").stdout)


def test_unwritable_output_directory_is_refused_before_the_run(tmp_path):
    job = write_job(tmp_path)
    process = run_command(tmp_path, "train", job, "--output", "/proc/model", exit_status=2)
    assert "cannot export to /proc/model" in process.stderr
    assert not (tmp_path / ".scatterfit").exists()


def test_only_a_large_local_store_gets_a_note(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    display.print_disk_usage_note()
    assert capsys.readouterr().err == ""
    (tmp_path / ".scatterfit").mkdir()
    with (tmp_path / ".scatterfit" / "sparse").open("wb") as file:
        file.truncate(2 * display.DISK_USAGE_NOTE_BYTES)
    display.print_disk_usage_note()
    assert "holds 2.0 GB. `scatterfit prune --all`" in capsys.readouterr().err


@pytest.mark.parametrize("command", ["plan", "train"])
def test_unused_workers_get_a_note(tmp_path, command):
    job = write_job(tmp_path, training={"shard_count": 1, "round_count": 1}, workers={"count": 8})
    assert "workers.count is 8, but only 1 will run" in run_command(tmp_path, command, job).stderr


def test_interrupt_during_the_imports_prints_no_traceback():
    program = f"""
import os, sys
sys.addaudithook(
    lambda event, arguments: event == "import"
    and arguments[0] == "typer"
    and os.kill(os.getpid(), {signal.SIGINT:d})
)
import scatterfit.__main__
"""
    process = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (process.returncode, process.stderr) == (130, "")


def test_outputs_of_a_run_are_json_on_request_and_may_be_closed_early(tmp_path):
    job = write_job(tmp_path, training={"shard_count": 1, "round_count": 1})
    run_id = run_json_command(tmp_path, "train", job)["run_id"]
    for command, path in (("export", "model"), ("report", "page.html")):
        output = run_json_command(tmp_path, command, run_id, "--output", path)
        assert output == {"run_id": run_id, "path": path}
        assert (tmp_path / path).exists()
    for arguments in (["predict", "model", "train.tsv"], ["logs", run_id]):
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with subprocess.Popen([*COMMAND, *arguments], cwd=tmp_path, **streams) as process:
            process.stdout.close()
            assert (process.stderr.read(), process.wait()) == (b"", 0)
    with Path("/dev/full").open("w") as full_disk:
        command = [*COMMAND, "predict", "model", "train.tsv"]
        process = subprocess.run(command, cwd=tmp_path, stdout=full_disk, stderr=subprocess.PIPE)
    assert process.returncode == 1
    assert process.stderr == b"error: [Errno 28] No space left on device\n"


def test_platform_file_of_a_stopped_emulator_names_the_variable(tmp_path, monkeypatch):
    monkeypatch.setenv("SCATTERFIT_PLATFORM", str(tmp_path / "platform.toml"))
    assert "SCATTERFIT_PLATFORM names" in run_command(tmp_path, "list", exit_status=2).stderr


def test_url_without_a_platform_names_the_local_emulator(tmp_path):
    job = write_job(tmp_path, data={"train": "s3://logs/day_0"})
    assert "is the local emulator" in run_command(tmp_path, "plan", job, exit_status=2).stderr


def test_summary_counts_positives_only_for_binary_labels():
    counts = {"version": 1, "round_count": 1, "row_count": 9, "positive_count": 4, "exit_status": 0}
    binary, regression = (
        display.format_result(RunResult(state="succeeded", metrics=metrics, **counts))
        for metrics in (Metrics(log_loss=0.5), Metrics(rmse=0.5))
    )
    assert "9 (4 positive)" in binary
    assert "positive" not in regression
