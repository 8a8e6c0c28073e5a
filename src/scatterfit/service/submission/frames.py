"""Lets a job have data frames as input, through temporary Parquet files."""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.config.job import Job, JobSource, is_frame, list_patterns, load_job
from scatterfit.config.lookups import list_key_names, resolve_input_names
from scatterfit.core.input_files import InputFile
from scatterfit.data.schema import list_lookup_columns, list_time_sources

FRAME_PREFIX = "frame://"
"""Precedes the path of a frame's file. `load_job` refuses it in a user's job."""
FRAME_NAME_PREFIX = "the data frame "

_INPUT_KEYS = ("train", "holdout")


@contextmanager
def open_job(source: JobSource) -> Iterator[Job]:
    """Like `load_job`, but a `dict` may have data frames. Their files exist within the block."""
    data = source.get("data") if isinstance(source, dict) else None
    if not (isinstance(source, dict) and isinstance(data, dict) and _replace_frames(data, "")[1]):
        yield load_job(source)
        return
    from scatterfit.data.formats.frames.conversion import write_frame

    with tempfile.TemporaryDirectory(prefix="scatterfit-") as directory:
        data, frames = _replace_frames(data, directory)
        job = load_job(source | {"data": data})

        def write_frames(patterns: str | tuple[str, ...], config: DataConfig) -> tuple[str, ...]:
            for path in filter(frames.__contains__, list_patterns(patterns)):
                write_frame(frames[path], path, _get_frame_name(path), _add_row_id(config))
            return tuple(FRAME_PREFIX * (path in frames) + path for path in list_patterns(patterns))

        config = job.data
        train = write_frames(config.train, config)
        holdout = write_frames(config.holdout, _describe_holdout(config))
        events = {
            name: replace(table, input=write_frames(table.input, _describe_stream(config, name)))
            for name, table in config.events.items()
        }
        lookups = {
            name: replace(table, input=write_frames(table.input, _describe_table(config, name)))
            for name, table in config.lookups.items()
        }
        config = replace(config, train=train, holdout=holdout, events=events, lookups=lookups)
        yield replace(job, data=config)


def describe_frame_file(pattern: str) -> InputFile:
    """Return the file for a pattern with `FRAME_PREFIX`. Its name is the same in every run."""
    path = pattern.removeprefix(FRAME_PREFIX)
    return InputFile(_get_frame_name(path), Path(path).stat().st_size, key=path)


def _describe_holdout(config: DataConfig) -> DataConfig:
    """A holdout needs no time, and has either the label columns or the ids."""
    optional_names = [*list_time_sources(config), *config.events]
    optional_names += list_time_sources(replace(config, time=config.row_id))
    config = replace(config, events={})
    if config.lookups:  # It has either the columns of a lookup or its keys.
        key_names = resolve_input_names(config, list_key_names(config, config.lookups))
        optional_names += [*config.lookups, *key_names]
        config = replace(
            config, lookups={}, features=FeatureSpec(fields=(), kept_names=tuple(key_names))
        )
    return replace(config, optional_columns=(*config.optional_columns, *optional_names))


def _describe_table(config: DataConfig, name: str) -> DataConfig:
    """Return a table without a label column, whose features are all columns that are read."""
    lookup = config.lookups[name]
    names = [*lookup.keys.values(), *filter(None, [lookup.time])]
    names += list_lookup_columns(config, has_label=True).get(name, [])
    table = config.create_lookup_config(name)
    optional_names = (*table.optional_columns, table.first_label)
    return replace(table, categorical=tuple(dict.fromkeys(names)), optional_columns=optional_names)


def _describe_stream(config: DataConfig, name: str) -> DataConfig:
    """Return a table without a label column, whose only feature is the time."""
    table = config.events[name]
    stream = config.create_stream_config(name)
    return replace(stream, label=name, events={name: table}, categorical=(table.time,))


def _add_row_id(config: DataConfig) -> DataConfig:
    """Training reads `data.row_id` only on request, but always reads the segments."""
    names = (*config.segments, *filter(None, [config.row_id]))
    return replace(config, segments=tuple(dict.fromkeys(names)))


def _get_frame_name(path: str) -> str:
    return FRAME_NAME_PREFIX + Path(path).name


def _replace_frames(data: dict[str, Any], directory: str) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return `data` with a path in `directory` for each frame, and the frames by path."""
    frames = {}

    def replace_value(value: Any, name: str) -> Any:
        if isinstance(value, list | tuple) and any(map(is_frame, value)):
            return [replace_value(item, f"{name}[{index}]") for index, item in enumerate(value)]
        if not is_frame(value):
            return value
        frames[str(Path(directory, name))] = value
        return str(Path(directory, name))

    def replace_keys(table: Any, keys: Iterable[str], name: str) -> Any:
        if not isinstance(table, dict):
            return table
        return table | {k: replace_value(table[k], f"{name}.{k}") for k in keys if k in table}

    data = replace_keys(data, _INPUT_KEYS, "data")
    for key in ("events", "lookups"):
        if isinstance(tables := data.get(key), dict):
            data[key] = {
                name: replace_keys(table, ["input"], f"data.{key}.{quote(str(name), safe='')}")
                for name, table in tables.items()
            }
    return data, frames
