"""Replaces the files of an export, so that a reader or a crash never sees a mixture of two."""

import os
import signal
import threading
import uuid
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from scatterfit.core.directory_locks import lock_temporary_file
from scatterfit.core.output_paths import OutputPath
from scatterfit.errors import InvalidJobError
from scatterfit.models.serving.export_files import (
    DESCRIPTION_FILE_NAME,
    SHARD_FILE_PATTERN,
    TENSOR_FILE_NAME,
    check_export_directory,
)


class ExportWriter:
    """Shards are named after their content, so those of two exports can coexist."""

    def __init__(self, directory: Path) -> None:
        """The caller holds the lock of `directory`."""
        self.directory = directory
        self._uncommitted_paths: list[Path] = []

    def add_shard(self, name: str, content: bytes) -> None:
        path = self.directory / name
        if not path.exists():
            self._uncommitted_paths.append(path)
        with _stage_file(path, content) as staged_path:
            staged_path.replace(path)

    def commit_export(
        self, tensor_content: bytes, description_text: bytes, shard_names: Collection[str]
    ) -> None:
        """No system call replaces two files, so the description is absent in between, not stale."""
        tensor_path = self.directory / TENSOR_FILE_NAME
        description_path = self.directory / DESCRIPTION_FILE_NAME
        with (
            _defer_termination(),
            _stage_file(tensor_path, tensor_content) as staged_tensors,
            _stage_file(description_path, description_text) as staged_description,
            ExitStack() as stack,
        ):
            with suppress(FileNotFoundError):  # Otherwise the rename waits until the file is freed.
                stack.callback(os.close, os.open(tensor_path, os.O_PATH))
            description_path.unlink(missing_ok=True)
            staged_tensors.replace(tensor_path)
            self._uncommitted_paths.clear()
            staged_description.replace(description_path)
        for path in self._list_export_files():
            if path.name not in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME, *shard_names):
                path.unlink()

    def discard_uncommitted_shards(self) -> None:
        for path in self._uncommitted_paths:
            path.unlink(missing_ok=True)

    def _list_export_files(self) -> list[Path]:
        """Includes the temporary files of a killed export."""
        names = {path: _get_final_name(path) for path in self.directory.iterdir()}
        return [
            path
            for path, name in names.items()
            if name in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME)
            or SHARD_FILE_PATTERN.fullmatch(name)
        ]


@contextmanager
def open_export_writer(directory: OutputPath) -> Iterator[ExportWriter]:
    """A failure before `commit_export` leaves the earlier export in `directory` unchanged."""
    check_export_directory(directory)
    try:
        Path(directory).mkdir(parents=True, exist_ok=True)
        # The caller's script may hold a `flock` on the directory itself.
        with lock_temporary_file(Path(directory, ".export.lock")):
            writer = ExportWriter(Path(directory))
            try:
                yield writer
            finally:
                writer.discard_uncommitted_shards()
    except OSError as error:
        raise InvalidJobError(f"cannot export to {directory}: {error}") from error


def _get_final_name(path: Path) -> str:
    """Invert the naming of `_stage_file`."""
    is_staged = path.name.startswith(".") and path.suffix == ".tmp"
    return path.name[1:].rsplit(".", 2)[0] if is_staged else path.name


@contextmanager
def _defer_termination() -> Iterator[None]:
    """Deliver terminating signals after the block. Only the main thread can do that."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    received: list[int] = []
    handlers = {
        number: signal.signal(number, lambda number, _: received.append(number))
        for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
        if is_main_thread and signal.getsignal(number) is not None
    }
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        for received_number in received:
            signal.raise_signal(received_number)


@contextmanager
def _stage_file(path: Path, content: bytes) -> Iterator[Path]:
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}.tmp")
    try:
        with temporary_path.open("xb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        yield temporary_path
    finally:
        temporary_path.unlink(missing_ok=True)
