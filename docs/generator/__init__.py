"""Generates reference pages from the source code. Run it with `python -m docs.generator`."""

from pathlib import Path

from docs.generator import cli, job_file, python_api

REFERENCE_DIRECTORY = Path(__file__).parents[1] / "reference"
FORMATTERS_BY_PATH = {
    REFERENCE_DIRECTORY / "cli.md": cli.format_page,
    REFERENCE_DIRECTORY / "job-file.md": job_file.format_page,
    REFERENCE_DIRECTORY / "python-api.md": python_api.format_page,
}
