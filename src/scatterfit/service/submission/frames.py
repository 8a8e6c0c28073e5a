"""Lets a job have data frames as input, through temporary Parquet files."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, JobSource, is_frame, list_patterns, load_job
from scatterfit.core.input_files import InputFile
from scatterfit.data.schema import list_time_sources

FRAME_PREFIX = "frame://"
"""Precedes the path of a frame's file. `load_job` refuses it in a user's job."""
FRAME_NAME_PREFIX = "the data frame "

_INPUT_KEYS = ("train", "holdout")


@contextmanager
def open_job(source: JobSource) -> Iterator[Job]:
    """Like `load_job`, but a `dict` may have data frames. Their files exist within the block."""
    data = source.get("data") if isinstance(source, dict) else None
    if not (isinstance(source, dict) and isinstance(data, dict) and _index_frames(data)):
        yield load_job(source)
        return
    from scatterfit.data.formats.frames.conversion import write_frame

    with tempfile.TemporaryDirectory(prefix="scatterfit-") as directory:
        frames = {str(Path(directory, name)): f for name, f in _index_frames(data).items()}
        paths = {
            key: [
                str(Path(directory, name)) if is_frame(value) else value
                for name, value in _index_values(data, key).items()
            ]
            for key in _INPUT_KEYS
        }
        job = load_job(source | {"data": data | paths})
        for path, frame in frames.items():
            is_holdout = path in paths["holdout"]
            config = _make_time_optional(job.data) if is_holdout else job.data
            write_frame(frame, path, _get_frame_name(path), config)
        train, holdout = (
            tuple(FRAME_PREFIX + p if p in frames else p for p in list_patterns(patterns))
            for patterns in (job.data.train, job.data.holdout)
        )
        yield replace(job, data=replace(job.data, train=train, holdout=holdout))


def describe_frame_file(pattern: str) -> InputFile:
    """Return the file for a pattern with `FRAME_PREFIX`. Its name is the same in every run."""
    path = pattern.removeprefix(FRAME_PREFIX)
    return InputFile(_get_frame_name(path), Path(path).stat().st_size, key=path)


def _make_time_optional(config: DataConfig) -> DataConfig:
    return replace(config, optional_columns=(*config.optional_columns, *list_time_sources(config)))


def _get_frame_name(path: str) -> str:
    return FRAME_NAME_PREFIX + Path(path).name


def _index_frames(data: dict[str, Any]) -> dict[str, Any]:
    values = (item for key in _INPUT_KEYS for item in _index_values(data, key).items())
    return {name: value for name, value in values if is_frame(value)}


def _index_values(data: dict[str, Any], key: str) -> dict[str, Any]:
    """Return the paths and frames of `key` by names such as `data.train` or `data.train[1]`."""
    values = data.get(key, ())
    if isinstance(values, list | tuple):
        return {f"data.{key}[{index}]": value for index, value in enumerate(values)}
    return {f"data.{key}": values}
