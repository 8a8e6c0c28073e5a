"""The join in one process. It keeps the records in temporary files, so its memory is bounded."""

from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryDirectory

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.preparation.join.exchange import JoinTasks
from scatterfit.preparation.join.joined_source import JoinedSource
from scatterfit.preparation.join.reading import iterate_source_keys
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.keyed_exchange import Answer

MAX_THREAD_COUNT = 8


class _PartFiles:
    """One file for each writer, with a part for each reader."""

    def __init__(self, prefix: Path, shard_count: int) -> None:
        self._paths = [Path(f"{prefix}-{index}") for index in range(shard_count)]
        self._offsets: dict[int, list[int]] = {}

    def write_parts(self, writer_index: int, parts: Iterable[Buffer]) -> None:
        with self._paths[writer_index].open("wb") as file:
            self._offsets[writer_index] = [0, *accumulate(map(file.write, parts))]

    def read_part(self, writer_index: int, part_index: int) -> bytes:
        start, end = self._offsets[writer_index][part_index : part_index + 2]
        with self._paths[writer_index].open("rb") as file:
            file.seek(start)
            return file.read(end - start)

    def read_parts(self, reader_index: int) -> list[bytes]:
        return [self.read_part(index, reader_index) for index in range(len(self._paths))]


def run_join(
    join: LabelJoin,
    config: DataConfig,
    train_files: Sequence[InputFile],
    source: FileSource,
    shard_count: int | None = None,
    thread_count: int | None = None,
) -> JoinedSource:
    """Return `source` with the results of the join. Neither count affects a row's flags.

    Raises `InvalidInputError` if the streams do not fit together.
    """
    count = shard_count or join.choose_shard_count()
    tasks = JoinTasks(join, config, train_files, count)
    thread_count = thread_count or min(get_core_count(), MAX_THREAD_COUNT)
    with TemporaryDirectory() as directory, ThreadPoolExecutor(thread_count) as executor:
        keys, replies = (_PartFiles(Path(directory, name), count) for name in ("keys", "replies"))

        def write_keys(index: int) -> None:
            batches = iterate_source_keys(join, index, count, source)
            parts, retained = tasks.split_rows(index, batches)
            keys.write_parts(index, [*parts, retained])

        def write_replies(index: int) -> None:
            replies.write_parts(index, tasks.reply_to_sources(index, keys.read_parts(index)))

        def compute_answer(index: int) -> Answer:
            retained = keys.read_part(index, count)
            return tasks.combine_replies(index, retained, replies.read_parts(index))

        list(executor.map(write_keys, range(count)))
        list(executor.map(write_replies, range(count)))
        answers = list(executor.map(compute_answer, range(count)))
    counts = tasks.count_results([answer.summary for answer in answers])
    contents = [answer.content for answer in answers]
    return JoinedSource(source, join, config, counts, contents.__getitem__)
