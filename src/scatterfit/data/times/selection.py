"""Gives the listed files of a job their times, applies its ranges, and orders them by time."""

from collections.abc import Mapping, Sequence
from itertools import chain, islice

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import list_patterns
from scatterfit.config.times import format_time, parse_time_range
from scatterfit.core.input_files import InputFile, TailSource, TimeInterval
from scatterfit.data.dataset import create_empty_input_error, describe_files
from scatterfit.data.date_notations import parse_partition_time
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.times import MAX_TIME, exclude_times, get_time_kind
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.data.times.ambiguity import check_default_order, check_single_date
from scatterfit.errors import InvalidInputError

Files = list[InputFile]


def select_by_time(
    config: DataConfig, groups: list[Files], live_files: Mapping[str, LiveFile], source: TailSource
) -> tuple[Files, Files]:
    """Return the training files, oldest first, and the holdout files.

    `groups` has the files of each pattern of `data.train` and then of `data.holdout`.
    """
    groups = _assign_default_times(config, groups, live_files)
    count = len(list_patterns(config.train))
    holdout = list(chain.from_iterable(groups[count:]))
    if config.time is None and config.shuffle is None:
        for files in groups[:count]:
            check_default_order(files, live_files)
    train = list(chain.from_iterable(groups[:count]))
    if config.shuffle is not False:  # Beside an entry without dates, the others are sorted alone.
        train = _sort_by_path(list(chain.from_iterable(map(_sort_by_path, groups[:count]))))
    if config.time is not None:
        return _select_by_declared_time(config, train, holdout, live_files, source)
    if config.holdout_range:
        holdout = _select_whole_files(config, "holdout_range", train)
    if config.train_range or config.holdout_range:
        train = _select_whole_files(config, "train_range", train)
    return train, holdout


def select_interval(
    files: Sequence[InputFile], config: DataConfig, interval: TimeInterval, source: TailSource
) -> Files:
    """Select from listed `files` by `interval` instead of the ranges of `config`.

    Raises `InvalidInputError` if no row is in it.
    """
    lower, upper = map(format_time, interval)
    config = replace(config, train="-", holdout=(), holdout_range=None, train_range=(lower, upper))
    return select_by_time(config, [list(files)], {}, source)[0]


def _assign_default_times(
    config: DataConfig, groups: list[Files], live_files: Mapping[str, LiveFile]
) -> list[Files]:
    patterns = list_patterns(config.train) + list_patterns(config.holdout)
    days = (config.path_templates.get(pattern, ("", None))[1] for pattern in patterns)
    file_days = [day for day, files in zip(days, groups, strict=True) for _ in files]
    timed_files = (
        _apply_partition_bounds(file, live_files[file.name]) if file.name in live_files else file
        for file in assign_path_times(list(chain.from_iterable(groups)), file_days)
    )
    return [list(islice(timed_files, len(files))) for files in groups]


def _apply_partition_bounds(file: InputFile, live_file: LiveFile) -> InputFile:
    """A file that is older than its table's time partition has the bounds of that partition."""
    for bounds in live_file.bounds.values():
        first, last = map(parse_partition_time, bounds)
        if first and last and first != last:
            return replace(file, time_kind="instant", time_range=(first[0], last[1]))
    return file


def _sort_by_path(files: Files) -> Files:
    if get_time_kind(files) != "instant":
        return files
    return sorted(files, key=lambda file: sum(file.time_range or ()))


def _select_whole_files(config: DataConfig, key: str, files: Files) -> Files:
    _check_instants(config, files)
    check_single_date(files)
    excluded = _list_excluded_intervals(config, key)
    selected: Files = []
    for file in filter(lambda file: file.time_range, files):
        if (kept := exclude_times(file, excluded)) and kept.excluded_intervals:
            raise InvalidInputError(
                f"{file.name}: its path states the times {_format_bounds([file])}, of which "
                f"{_name_range(config, key)} has only a part; set data.time to the column with "
                "each row's time"
            )
        selected += filter(None, [kept])
    return _check_not_empty(config, key, selected, files)


def _select_by_declared_time(
    config: DataConfig,
    train: Files,
    holdout: Files,
    live_files: Mapping[str, LiveFile],
    source: TailSource,
) -> tuple[Files, Files]:
    from scatterfit.data.times.declared import TimedFile, measure_times, sort_by_time

    timed_files = measure_times(train, config, live_files, source)
    if not (files := [item.file for item in timed_files]):
        raise create_empty_input_error(train, config)

    def select_range(key: str) -> list[TimedFile]:
        _check_instants(config, files)
        excluded = _list_excluded_intervals(config, key)
        selected = []
        for item in timed_files:
            file = replace(item.file, excluded_intervals=excluded * item.file.may_lack_times)
            if kept := exclude_times(file, excluded):
                selected.append(item._replace(file=kept))
        _check_not_empty(config, key, [item.file for item in selected], files)
        return selected

    if config.holdout_range:
        holdout = sort_by_time(select_range("holdout_range"), config, source)
    elif holdout:
        holdout = _measure_holdout(config, holdout, live_files, source)
    has_range = config.train_range or config.holdout_range
    timed_files = select_range("train_range") if has_range else timed_files
    return sort_by_time(timed_files, config, source), holdout


def _measure_holdout(
    config: DataConfig, files: Files, live_files: Mapping[str, LiveFile], source: TailSource
) -> Files:
    """The holdout needs no time. If it has the column, though, a label delay depends on it."""
    from scatterfit.data.times.declared import measure_times
    from scatterfit.data.times.values import has_time_column

    untimed = [replace(file, time_kind=None, time_range=None) for file in files]
    try:
        return [item.file for item in measure_times(files, config, live_files, source)] or untimed
    except InvalidInputError:
        has_delay = config.label_delay_seconds and config.label_columns
        if has_delay and has_time_column(files, config, source):
            raise
        return untimed


def _list_excluded_intervals(config: DataConfig, key: str) -> tuple[TimeInterval, ...]:
    """Without `train_range`, training has all rows outside `holdout_range`."""
    if bounds := parse_time_range(getattr(config, key)):
        return (-MAX_TIME, bounds[0]), (bounds[1], MAX_TIME)
    return tuple(filter(None, [parse_time_range(config.holdout_range)]))


def _name_range(config: DataConfig, key: str) -> str:
    if bounds := getattr(config, key):
        return f"data.{key} {list(bounds)}"
    return f"the time outside {_name_range(config, 'holdout_range')}"


def _check_instants(config: DataConfig, files: Files) -> None:
    key = "train_range" if config.train_range else "holdout_range"
    for file in files:
        if file.size and file.time_kind != "instant":
            cause = "the path has no full date; set data.time to the column with each row's time"
            if config.time is not None:
                cause = (
                    f"data.time {config.time!r} is a plain number; name a derived column instead, "
                    "such as to_timestamp(seconds) or epoch_ms(milliseconds)"
                )
            raise InvalidInputError(
                f"{file.name}: data.{key} needs dates or timestamps, but {cause}"
            )


def _check_not_empty(config: DataConfig, key: str, selected: Files, files: Files) -> Files:
    if not selected:
        raise InvalidInputError(
            f"{describe_files(files)}: no row is in {_name_range(config, key)}. The times are "
            f"{_format_bounds(files)}"
        )
    return selected


def _format_bounds(files: Sequence[InputFile]) -> str:
    times = [time for file in files for time in file.time_range or ()]
    return f"from {format_time(min(times))} to {format_time(max(times))}" if times else "unknown"
