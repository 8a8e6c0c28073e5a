"""Input files on the local file system."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.errors import InvalidInputError


@contextmanager
def translate_os_errors(name: str) -> Iterator[None]:
    """Raise an `OSError` from the input `name` as an `InvalidInputError`."""
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"{error.filename or name}: {error.strerror or error}") from error


class LocalStorage:
    """A `FileSource` that reads each file at its `path`."""

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        with translate_os_errors(file.name), Path(file.path).open("rb") as stream:
            stream.seek(start)
            data = stream.read(end - start)
            status = os.fstat(stream.fileno())
        if _is_modified(file, status) or status.st_size != file.size or len(data) != end - start:
            raise InvalidInputError(
                f"{file.name}: the file changed after it was listed ({file.size} to "
                f"{status.st_size} bytes)"
            )
        return data


def _is_modified(file: InputFile, status: os.stat_result) -> bool:
    """`chmod` and a hard link change only `st_ctime_ns`, and FUSE may change only `st_ino`."""
    if not file.local_status:
        return False
    modification_time, change_time, inode = file.local_status
    is_replaced = status.st_ctime_ns != change_time and status.st_ino != inode
    return is_replaced or status.st_mtime_ns != modification_time
