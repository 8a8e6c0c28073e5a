"""No control character of a file name or a row reaches the terminal."""

import io
import json
import os
import pty
import subprocess
from contextlib import suppress

import pytest

from scatterfit.cli.escaping import escape_message, escape_stream
from tests.jobs import COMMAND, run_command, write_job

NAME = "a\x1b]0;title\x07\x9b31m\u202eb"
ESCAPED_NAME = r"a\u001b]0;title\u0007\u009b31m\u202eb"


@pytest.mark.parametrize("command", ["train", "reference", "plan"])
def test_input_file_name_in_an_error_is_escaped(tmp_path, command):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / NAME).write_text("not a log\n")
    job = write_job(tmp_path, data={"train": "logs"})
    assert ESCAPED_NAME in run_command(tmp_path, command, job, exit_status=2).stderr


@pytest.mark.parametrize("command", ["train", "reference"])
def test_input_file_name_cannot_forge_a_line(tmp_path, command):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "a\nstate\tsucceeded").write_text("not a log\n")
    job = write_job(tmp_path, data={"train": "logs"})
    error = run_command(tmp_path, command, job, exit_status=2).stderr
    assert r"a\u000astate\u0009succeeded" in error
    assert "\nstate" not in error


def test_traceback_in_a_message_keeps_its_lines_and_is_indented():
    message = "a\nb raised KeyError\nTraceback\nKeyError: 1"
    assert escape_message(message) == "a\\u000ab raised KeyError\n    Traceback\n    KeyError: 1"


def test_standard_output_is_escaped(tmp_path):
    output = run_command(tmp_path, "generate", NAME, "--row-count", 10).stdout
    assert output == f"{ESCAPED_NAME}/job.toml\n"


def test_escaped_json_decodes_to_the_original_text():
    stream = io.StringIO()
    escape_stream(stream).write(json.dumps(NAME, ensure_ascii=False))
    assert stream.getvalue() == f'"{ESCAPED_NAME}"'
    assert json.loads(stream.getvalue()) == NAME


def test_terminal_gets_the_progress_bar_and_escaped_warnings():
    script = f"""
import logging
from scatterfit.cli import main
from scatterfit.cli.commands import app
from scatterfit.cli.display import display_progress

@app.command("warn")
def log_warning():
    with display_progress():
        logging.getLogger("scatterfit").warning({NAME!r} + "\\nforged")

main()
"""
    reader, writer = pty.openpty()
    command = [COMMAND[0], "-c", script, "warn"]
    environment = os.environ | {"TERM": "xterm"}
    output = b""
    with subprocess.Popen(command, stderr=writer, env=environment), io.FileIO(reader) as stream:
        os.close(writer)
        with suppress(OSError):  # Linux reports the end of a terminal's output as EIO.
            while chunk := stream.read(4096):
                output += chunk
    assert rf"{ESCAPED_NAME}\u000aforged".encode() in output
    assert b"\x1b[?25l" in output, "the bar did not hide the cursor"


def test_characters_that_the_locale_lacks_are_escaped():
    stream = io.TextIOWrapper(io.BytesIO(), encoding="ascii")
    print('"café 🙂"', file=escape_stream(stream), flush=True)
    assert json.loads(stream.buffer.getvalue()) == "café 🙂"
