"""Keeps the results of inspection on the client's disk, for the next command on the same input."""

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from typing import Any, TypeVar, cast

import msgspec
import xxhash

from scatterfit.core.input_files import InputFile
from scatterfit.core.notes import collect_notes, log_note

CACHE_VARIABLE = "SCATTERFIT_CACHE"
MAX_ENTRY_COUNT = 32

_PACKAGE_NAMES = ("duckdb", "isal", "numba", "numpy", "pyarrow", "zstandard")
_CHECKSUM_SIZE = 16
_SUFFIX = ".inspection"

Result = TypeVar("Result")


def call_with_cache(
    compute_result: Callable[[], Result],
    result_type: Any,
    files: Iterable[InputFile],
    arguments: object,
) -> Result:
    """Return the result of an earlier call with equal `arguments`, and log its notes again.

    `arguments` must include `files`, and with their content determine the result. Nothing is kept
    of an error, or if the listing does not identify the content of each file.
    """
    directory = _get_directory()
    if not directory or not all(file.etag or file.local_status or not file.size for file in files):
        return compute_result()
    key = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode([_describe_installation(), arguments]))
    path = Path(directory, key + _SUFFIX)
    if entry := _read_entry(path):
        notes, content = msgspec.msgpack.decode(entry, type=tuple[list[str], bytes])
        for note in notes:
            log_note(note)
    else:
        with collect_notes() as notes:
            content = msgspec.msgpack.encode(compute_result())
        with suppress(OSError):  # A function's home directory is read-only.
            _write_entry(path, msgspec.msgpack.encode((notes, content)))
    return cast(Result, msgspec.msgpack.decode(content, type=result_type))


def _get_directory() -> str:
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111 (never raises)
    return os.environ.get(CACHE_VARIABLE, f"{home}/scatterfit" * home.startswith("/"))


@cache
def _describe_installation() -> list[tuple[str, int]]:
    """Any edit or upgrade of the code that decodes, samples or tunes changes the result."""
    paths = sorted(Path(__file__).parents[2].rglob("*.py"))
    paths += (Path(spec.origin) for spec in map(find_spec, _PACKAGE_NAMES) if spec and spec.origin)
    return [(str(path), path.stat().st_ctime_ns) for path in paths]


def _read_entry(path: Path) -> bytes | None:
    with suppress(OSError):
        data = path.read_bytes()
        if xxhash.xxh3_128_digest(entry := data[_CHECKSUM_SIZE:]) == data[:_CHECKSUM_SIZE]:
            return entry
    return None


def _write_entry(path: Path, entry: bytes) -> None:
    """An entry has sampled values, so only its owner may read it. A torn one fails its checksum."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(0o600)
    path.write_bytes(xxhash.xxh3_128_digest(entry) + entry)
    paths = sorted(path.parent.glob(f"*{_SUFFIX}"), key=lambda other: other.stat().st_mtime_ns)
    for old_path in paths[:-MAX_ENTRY_COUNT]:
        old_path.unlink()
