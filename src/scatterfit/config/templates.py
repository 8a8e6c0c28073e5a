"""Expands the `{date}` templates of the `[data]` table, and validates its instants."""

import datetime
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.config.data import DataConfig, EventsConfig, TimeRange
from scatterfit.config.nightly import expand_date_ranges, has_date_template, index_expanded_days
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.config.times import parse_instant, parse_time_range
from scatterfit.errors import InvalidJobError

Table = TypeVar("Table", DataConfig, EventsConfig)

INSTANT_KEYS = ("train_range", "holdout_range", "label_cutoff")
"""The keys of `[data]` that take TOML's dates and instants as well as text."""

_OTHER_DATE_OFFSET = datetime.timedelta(days=411, hours=1)
"""Changes every calendar part of a date."""


def uses_date(config: DataConfig) -> bool:
    """Return whether `config`, whose paths are tuples, has a `{date}` template."""
    texts = [*config.train, *config.holdout, config.filter, *config.derived.values()]
    texts += [*(config.train_range or ()), *(config.holdout_range or ()), config.label_cutoff]
    streams = [*map(config.create_stream_config, config.events)]
    streams += map(config.create_lookup_config, config.lookups)
    return any(map(has_date_template, filter(None, texts))) or any(map(uses_date, streams))


def expand_dates(config: DataConfig, date: datetime.date) -> DataConfig:
    """Return `config`, whose paths are tuples, without templates."""
    templates = {
        path: (pattern, day)
        for pattern in filter(has_date_template, (*config.train, *config.holdout))
        for path, day in index_expanded_days(pattern, date).items()
    }
    undated_filters = {
        name: text
        for name in config.events
        if (text := _remove_dated_conditions(config.create_stream_config(name), date)) is not None
    }
    config = expand_value_dates(config, date)
    return replace(
        config,
        undated_event_filters=config.undated_event_filters | undated_filters,
        events={
            name: replace(events, input=expand_date_ranges(events.input, date))
            for name, events in config.events.items()
        },
        lookups={
            name: replace(lookup, input=expand_date_ranges(lookup.input, date))
            for name, lookup in config.lookups.items()
        },
        train=expand_date_ranges(config.train, date),
        holdout=expand_date_ranges(config.holdout, date),
        path_templates=config.path_templates | templates,
    )


def expand_value_dates(config: DataConfig, date: datetime.date) -> DataConfig:
    """Like `expand_dates`, for everything but the paths."""

    def expand_text(text: str) -> str:
        texts = expand_date_ranges([text], date)
        if len(texts) > 1:
            raise InvalidJobError(f"{text}: an expression takes single dates, not a date range")
        return texts[0]

    def expand_range(bounds: TimeRange | None) -> TimeRange | None:
        return bounds and (expand_text(bounds[0]), expand_text(bounds[1]))

    def expand_expressions(table: Table) -> Table:
        derived = {name: expand_text(text) for name, text in table.derived.items()}
        return replace(table, filter=table.filter and expand_text(table.filter), derived=derived)

    config = replace(
        expand_expressions(config),
        events={name: expand_expressions(events) for name, events in config.events.items()},
        train_range=expand_range(config.train_range),
        holdout_range=expand_range(config.holdout_range),
        label_cutoff=config.label_cutoff and expand_text(config.label_cutoff),
    )
    _check_instants(config)
    return config


def _remove_dated_conditions(stream: DataConfig, date: datetime.date) -> str | None:
    """Return `stream.filter` without the conditions that depend on `{date}`, if any does.

    The result is empty if they cannot be separated from the other conditions.
    """
    texts = [stream.filter, *stream.derived.values()] if stream.filter else []
    if not any(map(has_date_template, texts)):
        return None
    config = expand_value_dates(stream, date)
    text = _remove_differences(config, expand_value_dates(stream, date + _OTHER_DATE_OFFSET))
    return None if text == config.filter else text


def _remove_differences(config: DataConfig, other: DataConfig) -> str:
    """Return `config.filter` with `true` for each condition that differs in `other`, or ""."""
    from scatterfit.config.sql.analysis import has_conditions, split_conditions  # Loads DuckDB.

    steps, other_steps = (list_steps(table, (), has_filter=True) for table in (config, other))
    if steps == other_steps:
        return str(config.filter)
    step = steps[-1]
    operator, operands = split_conditions(str(config.filter))
    other_operands = split_conditions(str(other.filter))[1]
    name = step.derived_names[0] if step.expression.sql == "c0" else None
    if name and name.casefold() not in map(str.casefold, step.input_names):
        operands, other_operands = [config.derived[name]], [other.derived[name]]
    elif operator != "AND" and not name and _count_read_fields(steps) <= 1:
        return "true"  # As in `time < '{date}' OR time IS NULL`.
    if not operands:
        dated_steps = (s for s in steps if s is step or s not in other_steps)
        return "" if any(has_conditions(s.expression.sql) for s in dated_steps) else "true"
    texts = [
        _remove_differences(replace(config, filter=operand), replace(other, filter=other_operand))
        for operand, other_operand in zip(operands, other_operands, strict=True)
    ]
    kept = [f"({text})" for text in texts if text != "true"]
    if "" in texts or (operator == "OR" and 0 < len(kept) < len(texts)):
        return ""
    return f" {operator} ".join(kept) or "true"


def _count_read_fields(steps: list[Step]) -> int:
    """Return the number of distinct input columns and members that `steps` read."""
    from scatterfit.config.sql.analysis import list_field_reads  # Loads DuckDB.

    fields = {
        (step.expression.column_names[index], suffix)
        for step in steps
        for index, suffix in list_field_reads(step.expression.sql)
        if not step.derived_names[index]
    }
    return len(fields)


def _check_instants(config: DataConfig) -> None:
    with _name_key("train_range"):
        train = parse_time_range(config.train_range)
    with _name_key("holdout_range"):
        holdout = parse_time_range(config.holdout_range)
        if train and holdout and max(train[0], holdout[0]) < min(train[1], holdout[1]):
            raise ValueError("it overlaps data.train_range, so the model would train on it")
    if config.label_cutoff is not None:
        with _name_key("label_cutoff"):
            parse_instant(config.label_cutoff)


@contextmanager
def _name_key(key: str) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise InvalidJobError(f"data.{key}: {error}") from None
