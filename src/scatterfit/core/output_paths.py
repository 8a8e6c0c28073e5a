"""Tells the URL of an output from a local path."""

import os
import re

from scatterfit.errors import InvalidJobError

OutputPath = str | os.PathLike[str]

_URL = re.compile(r"([A-Za-z][A-Za-z0-9+.-]+):/+(.*)", re.DOTALL)
"""`pathlib` reduces the two slashes to one."""


def parse_output_url(path: OutputPath) -> tuple[str, str] | None:
    """Return the bucket and the key of an s3:// URL, or None for a local path."""
    if not (match := _URL.fullmatch(os.fspath(path))):
        return None
    bucket, _, key = match[2].partition("/")
    if match[1] != "s3" or not bucket:
        raise InvalidJobError(f"{path}: an output must be a local path or s3://BUCKET/KEY")
    return bucket, key.rstrip("/")
