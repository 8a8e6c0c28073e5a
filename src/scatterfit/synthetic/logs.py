"""Writes synthetic rows as files or as text."""

import contextlib
import os
import shutil
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import tomli_w
from isal import igzip
from msgspec.structs import replace

from scatterfit.config.local_paths import expand_local_path
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.output_paths import parse_output_url
from scatterfit.errors import InvalidJobError, ScatterfitError
from scatterfit.synthetic.retail_workload import RetailWorkload
from scatterfit.synthetic.rows import (
    MAX_ROW_COUNT,
    calibrate_bias,
    compute_true_probabilities,
    generate_text,
)
from scatterfit.synthetic.streams.workload import StreamWorkload
from scatterfit.synthetic.wide.workload import WideWorkload
from scatterfit.synthetic.workload import Workload, check_range

__all__ = ["Workload", "compute_true_probabilities", "generate_logs", "generate_text"]

DEFAULT_WORKLOAD = Workload()
DEFAULT_FILE_ROW_COUNT = 1_000_000
MAX_DEFAULT_HOLDOUT_ROW_COUNT = 2_000_000
CHUNK_ROW_COUNT = 32_000
JOB_TEXT = """\
[data]
train = "train"
holdout = "holdout"
numeric_field_count = {workload.numeric_field_count}
categorical_field_count = {workload.categorical_field_count}
"""


class _Part(NamedTuple):
    """One output file."""

    path: Path
    rows: range
    total_row_count: int
    is_holdout: bool


def generate_logs(
    directory: str | os.PathLike[str],
    row_count: int,
    *,
    workload: Workload | RetailWorkload | StreamWorkload = DEFAULT_WORKLOAD,
    holdout_row_count: int | None = None,
    file_count: int | None = None,
    compress: bool = False,
) -> Path:
    """Write `train/`, `holdout/` and `job.toml` to `directory`, and return the job file's path.

    `holdout_row_count` defaults to a tenth of `row_count`, at most 2 million. `file_count` is the
    number of training files and defaults to one per million rows. Raises `InvalidJobError` if one
    of the three paths exists. The job file is written last, and a failure removes the output.
    A `RetailWorkload` or `StreamWorkload` has files for each hour, so it excludes `file_count` and
    `compress`. The latter has a directory for each stream in `train/`, and a `WideWorkload` also
    one for each table.
    """
    if parse_output_url(directory):
        raise InvalidJobError(f"{directory}: logs are generated only in a local directory")
    check_range("row_count", row_count, 1, MAX_ROW_COUNT)
    if holdout_row_count is None:
        holdout_row_count = min(max(row_count // 10, 1), MAX_DEFAULT_HOLDOUT_ROW_COUNT)
    check_range("holdout_row_count", holdout_row_count, 1, MAX_ROW_COUNT)
    directory = expand_local_path(directory)
    train, holdout, job = (directory / name for name in ("train", "holdout", "job.toml"))
    for path in (train, holdout, job):
        if os.path.lexists(path):
            raise InvalidJobError(f"{path} already exists; remove it or choose another directory")
    if not isinstance(workload, Workload) and (file_count is not None or compress):
        name = "retail" if isinstance(workload, RetailWorkload) else "streams"
        raise InvalidJobError(f"the {name} workload excludes file_count and compress (--gzip)")
    if isinstance(workload, WideWorkload):
        from scatterfit.synthetic.wide import files  # Imports pyarrow.

        workload = replace(workload, row_count=row_count)
        job_text = tomli_w.dumps(files.create_job())
        write_files = partial(files.write_files, workload, train, holdout, holdout_row_count)
    elif isinstance(workload, StreamWorkload):
        from scatterfit.synthetic.streams import example_job  # Imports pyarrow.

        workload = replace(workload, row_count=row_count)
        job_text = example_job.JOB_TEXT
        write_files = partial(example_job.write_files, workload, train, holdout, holdout_row_count)
    elif isinstance(workload, RetailWorkload):
        from scatterfit.synthetic import retail_files  # Imports pyarrow.

        job_text = retail_files.JOB_TEXT
        write_files = partial(
            retail_files.write_retail_files, workload, train, row_count, holdout, holdout_row_count
        )
    else:
        suffix = ".tsv.gz" if compress else ".tsv"
        parts = _plan_parts(train, suffix, row_count, file_count, is_holdout=False)
        parts += _plan_parts(holdout, suffix, holdout_row_count, None, is_holdout=True)
        job_text = JOB_TEXT.format(workload=workload)
        write_files = partial(_write_parts, workload, parts)
    try:
        with contextlib.ExitStack() as cleanup:
            for path in (train, holdout):
                path.mkdir(parents=True)
                cleanup.callback(shutil.rmtree, path)
            write_files()
            job.write_text(job_text)
            cleanup.pop_all()
    except OSError as error:
        raise ScatterfitError(f"cannot write logs to {directory}: {error}") from error
    return job


def _plan_parts(
    directory: Path, suffix: str, row_count: int, file_count: int | None, *, is_holdout: bool
) -> list[_Part]:
    """Return files of equal row count whose names sort in row order."""
    if file_count is None:
        file_count = -(-row_count // DEFAULT_FILE_ROW_COUNT)
    check_range("file_count", file_count, 1, min(row_count, 100_000))
    return [
        _Part(
            directory / f"part-{index:05d}{suffix}",
            range(row_count * index // file_count, row_count * (index + 1) // file_count),
            row_count,
            is_holdout,
        )
        for index in range(file_count)
    ]


def _write_parts(workload: Workload, parts: list[_Part]) -> None:
    """Write files concurrently. All files share one pool, so that a single file uses all cores."""
    calibrate_bias(workload)  # Fills the cache once instead of once per thread.
    thread_count = get_core_count()
    writer_count = min(thread_count, sum(not part.is_holdout for part in parts))
    prefetch_count = 2 * thread_count // writer_count
    with ThreadPoolExecutor(writer_count) as writers, ThreadPoolExecutor(thread_count) as pool:
        # On an exception `pool` shuts down first, which makes the remaining writers fail.
        list(writers.map(lambda part: _write_part(workload, part, pool, prefetch_count), parts))


def _write_part(
    workload: Workload, part: _Part, pool: ThreadPoolExecutor, prefetch_count: int
) -> None:
    """Write the chunks of `part` in order, with at most `prefetch_count` in memory."""
    pending: deque[Future[bytes | memoryview]] = deque()
    with part.path.open("xb") as file:
        for first_row in part.rows[::CHUNK_ROW_COUNT]:
            if len(pending) == prefetch_count:
                file.write(pending.popleft().result())
            pending.append(pool.submit(_generate_chunk, workload, part, first_row))
        file.writelines(future.result() for future in pending)


def _generate_chunk(workload: Workload, part: _Part, first_row: int) -> bytes | memoryview:
    """Return the text of a chunk, or one gzip member if `part` is compressed."""
    row_count = min(CHUNK_ROW_COUNT, part.rows.stop - first_row)
    text = generate_text(workload, first_row, row_count, part.total_row_count, part.is_holdout)
    return igzip.compress(text, compresslevel=1, mtime=0) if part.path.suffix == ".gz" else text
