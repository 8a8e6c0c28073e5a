"""Resolves `data.label_cutoff` at submission, and checks that some rows are closed."""

from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.times import format_time
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.notes import log_note
from scatterfit.core.rows import RowOptions
from scatterfit.data.dataset import describe_files
from scatterfit.data.labels.maturity import get_open_start
from scatterfit.data.order.times import MAX_TIME, exclude_times, get_time_kind
from scatterfit.data.times.percentile import TimeSample, find_percentile
from scatterfit.errors import InvalidInputError, InvalidJobError


def resolve_cutoff(
    config: DataConfig,
    train: Sequence[InputFile],
    holdout: list[InputFile],
    options: RowOptions,
    source: FileSource,
) -> tuple[DataConfig, list[InputFile]]:
    """Return `config` with its cutoff, and the holdout files that may have closed rows.

    A holdout is used whole if it has no times, or if labels of events have their own
    windows. Raises `InvalidInputError` if all training rows are open.
    """
    _check_keys(config, train)
    if get_time_kind(holdout):
        _check_keys(config, holdout)
    samples = [TimeSample(train, config, options, source)]
    if has_holdout_times := get_time_kind(holdout) == "instant":
        samples.append(TimeSample(holdout, config, options, source))
    if config.label_cutoff is None:
        config = replace(config, label_cutoff=format_time(find_percentile(samples)))
        log_note(f"data.label_cutoff defaults to {config.label_cutoff}")
    config = replace(config, undelayed_labels=tuple(config.events))
    open_start = get_open_start(config)
    assert open_start is not None
    if not (samples[0].times < open_start).any():
        raise InvalidInputError(
            f"{describe_files(train)}: no sampled row is data.label_delay_seconds = "
            f"{config.label_delay_seconds:.15g} before data.label_cutoff = {config.label_cutoff}, "
            "so no label is complete; train on older rows, or set data.label_cutoff to the time up "
            'to which the labels are known, such as "{date}"'
        )
    if config.events or not has_holdout_times:
        return config, holdout
    closed_files = (exclude_times(file, [(open_start, MAX_TIME)]) for file in holdout)
    return config, list(filter(None, closed_files)) if (samples[1].times < open_start).any() else []


def _check_keys(config: DataConfig, files: Sequence[InputFile]) -> None:
    if config.label_delay_seconds is None:
        raise InvalidJobError("data.label_cutoff needs data.label_delay_seconds")
    if get_time_kind(files) != "instant":
        raise InvalidInputError(
            f"{describe_files(files)}: data.label_delay_seconds needs each row's date or "
            "timestamp; set data.time to such a column. For epoch numbers, name a derived column "
            "such as to_timestamp(seconds)"
        )
