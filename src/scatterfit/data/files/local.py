"""`InputStorage` on the local file system."""

import tempfile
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
    """Reads each input file at its `path`, and keeps parts under `part_directory`."""

    def __init__(self, part_directory: str | Path) -> None:
        self._part_directory = Path(part_directory)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        path = Path(file.path)
        with translate_os_errors(file.name):
            data = _read_range(path, start, end)
            size = path.stat().st_size
        if size != file.size or len(data) != end - start:
            raise InvalidInputError(
                f"{file.name}: the file changed after it was listed ({file.size} to {size} bytes)"
            )
        return data

    def read_part(self, name: str, start: int, end: int) -> bytes:
        return _read_range(self._part_directory / name, start, end)

    def find_part(self, name: str) -> bytes | None:
        path = self._part_directory / name
        return path.read_bytes() if path.exists() else None

    def write_part(self, name: str, data: Buffer) -> None:
        path = self._part_directory / name
        if path.exists():
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as temporary_file:
            temporary_file.write(data)
        Path(temporary_file.name).replace(path)


def _read_range(path: Path, start: int, end: int) -> bytes:
    with path.open("rb") as stream:
        stream.seek(start)
        return stream.read(end - start)
