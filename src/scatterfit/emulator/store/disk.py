"""Objects on disk: one file per object, and one flat directory per bucket.

A file is synced before it gets its name, and its writer holds an exclusive `flock` until the
directory is synced too. A reader that finds the lock held syncs the directory itself, so no
request observes a write that a power loss could undo.
"""

import contextlib
import fcntl
import hashlib
import os
import re
import secrets
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple
from urllib.parse import quote, unquote

import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.emulator.store.wire import S3Error
from scatterfit.storage.interface import DIGEST_ETAG_PREFIX

MAX_KEY_BYTES = 1024
_MAX_FILE_NAME_BYTES = 255
_ETAG_ATTRIBUTE = "user.etag"
_BUCKET_NAME = re.compile(r"(?!.*\.\.|(\d+\.){3}\d+\Z)[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")


def sync_directory(path: Path) -> None:
    """Make the entries of the directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably."""
    if not path.parent.is_dir():
        create_directory(path.parent)
    path.mkdir(exist_ok=True)
    sync_directory(path.parent)


def _format_version(status: os.stat_result) -> str:
    """Return the suffix of an ETag. It changes with every write, also to a hard-linked source."""
    return f"{status.st_mtime_ns:016x}-{status.st_size:x}"


def read_etag(file: int | str, status: os.stat_result) -> str:
    """Return the quoted ETag of the descriptor or path `file` in the version of `status`.

    It starts with a digest of the content if an extended attribute has one for that version, and
    otherwise with the inode number.
    """
    with contextlib.suppress(OSError, UnicodeDecodeError):
        etag = os.getxattr(file, _ETAG_ATTRIBUTE).decode()
        if has_etag(status, etag):
            return f'"{etag}"'
    return f'"{status.st_ino:x}{_format_version(status)}"'


def has_etag(status: os.stat_result, etag: str) -> bool:
    """Compare with an unquoted `etag`, except for its prefix, which a restore may change."""
    return etag.endswith(_format_version(status))


def is_being_published(descriptor: int) -> bool:
    """Return whether the directory entry of the open object may not be durable yet."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def get_staging_path(directory: Path) -> Path:
    """Return an unused path in the data `directory`. The server removes these files at start."""
    return directory / "staging" / secrets.token_hex(16)


class SyncedFile(NamedTuple):
    size: int
    etag: str


class StagedFile:
    """A file under construction. Its methods block, and may be called from any thread."""

    def __init__(self, directory: Path, has_digest: bool = True) -> None:
        self._path = get_staging_path(directory)
        self._file: BinaryIO = self._path.open("xb")
        self._lock = threading.Lock()
        self._digest = xxhash.xxh3_64() if has_digest else None

    def append(self, chunks: Iterable[Buffer]) -> None:
        with self._lock:
            for chunk in chunks:
                self._file.write(chunk)
                if self._digest is not None:
                    self._digest.update(chunk)

    def sync(self) -> SyncedFile:
        """Make the content durable, and return the size and ETag that the object will have."""
        with self._lock:
            self._file.flush()
            descriptor = self._file.fileno()
            # The kernel's coarse timestamps could repeat the part of an ETag that is compared.
            os.utime(descriptor, ns=(time.time_ns(),) * 2)
            status = os.fstat(descriptor)
            if self._digest is not None:
                etag = DIGEST_ETAG_PREFIX + self._digest.hexdigest() + _format_version(status)
                with contextlib.suppress(OSError):  # Not every file system has extended attributes.
                    os.setxattr(descriptor, _ETAG_ATTRIBUTE, etag.encode())
            os.fsync(descriptor)
            return SyncedFile(status.st_size, read_etag(descriptor, status))

    def read_content(self) -> bytes:
        return self._path.read_bytes()

    def publish(self, destination: Path, is_exclusive: bool) -> None:
        """Name the synced file atomically. With `is_exclusive`, may raise `FileExistsError`."""
        with self._lock, self._file:
            fcntl.flock(self._file, fcntl.LOCK_EX)
            try:
                (os.link if is_exclusive else os.replace)(self._path, destination)
            finally:
                # A 412 reveals the winner's write, so that must be durable as well.
                sync_directory(destination.parent)

    def discard(self) -> None:
        """Remove the staging entry. A published object stays."""
        with self._lock, contextlib.closing(self._file):
            self._path.unlink(missing_ok=True)


class Bucket:
    """The files of one bucket. A key that is too long for a file name is stored in a side file."""

    def __init__(self, directory: Path, name: str) -> None:
        if not _BUCKET_NAME.fullmatch(name):
            raise S3Error(400, "InvalidBucketName", f"bucket name {name!r} is invalid")
        self.name = name
        self.directory = directory
        self.path = directory / "buckets" / name

    def get_file_name(self, key: str) -> str:
        """Return the name under `path` of the object `key`. No key can escape the directory."""
        if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
            code = "KeyTooLongError" if key else "InvalidArgument"
            raise S3Error(400, code, f"a key must have 1 to {MAX_KEY_BYTES} bytes")
        name = f"={quote(key, '')}"
        if len(name) > _MAX_FILE_NAME_BYTES:
            return f"#{hashlib.sha256(key.encode()).hexdigest()}"
        return name

    def prepare_path(self, key: str) -> Path:
        """Return the path of the object `key`, after saving what a listing needs to name it."""
        name = self.get_file_name(key)
        if name.startswith("#"):
            side_file = StagedFile(self.directory)
            side_file.append([key.encode()])
            side_file.sync()
            side_file.publish(self.path / f"key{name}", is_exclusive=False)
        return self.path / name

    def iterate_keys(self, prefix: str) -> Iterator[str]:
        """Yield the keys that start with `prefix`, unsorted."""
        name_prefix = f"={quote(prefix, '')}"
        for name in os.listdir(self.path):  # noqa: PTH208 (a Path per entry is much slower)
            if name.startswith(name_prefix):
                yield unquote(name[1:])
            elif name.startswith("#"):
                key = (self.path / f"key{name}").read_bytes().decode()
                if key.startswith(prefix):
                    yield key

    def delete_objects(self, keys: list[str]) -> dict[str, os.stat_result]:
        """Delete `keys` durably, and return the last status of those that existed."""
        statuses = {}
        for key, path in [(key, self.path / self.get_file_name(key)) for key in keys]:
            with contextlib.suppress(FileNotFoundError):
                status = path.lstat()
                path.unlink()
                statuses[key] = status
        sync_directory(self.path)
        return statuses
