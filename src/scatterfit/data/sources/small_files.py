"""Downloads many small files, for each of which a thread would cost more than the request."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from typing import Protocol, runtime_checkable

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.content import read_head
from scatterfit.data.sources.reading import FileReader, map_ahead

BATCH_FILE_COUNT = 64


@runtime_checkable
class BatchSource(Protocol):
    def read_small_files(self, files: Sequence[InputFile]) -> list[Buffer]:
        """Return all bytes of each of the non-empty `files`."""


def iterate_small_heads(files: Sequence[InputFile], source: FileSource) -> Iterator[FileReader]:
    """Yield the result of `read_head` for each of `files`, which it reads whole.

    A source that wraps another one has that as `inner_source`.
    """
    inner: object = source
    while inner is not None and not isinstance(inner, BatchSource):
        inner = getattr(inner, "inner_source", None)
    if inner is None:
        return map_ahead(partial(read_head, source=source), files)
    batches = (files[i : i + BATCH_FILE_COUNT] for i in range(0, len(files), BATCH_FILE_COUNT))
    contents = chain.from_iterable(map_ahead(inner.read_small_files, batches, 2))
    return (FileReader(file, source, data) for file, data in zip(files, contents, strict=True))
