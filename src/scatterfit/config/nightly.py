"""The `[schedule]` and `[registry]` tables, and date templates in paths."""

import datetime
import math
import re
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated, Literal

import msgspec

from scatterfit.config.section import ConfigSection, PositiveFloat
from scatterfit.errors import InvalidJobError

Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]
Hour = Annotated[int, msgspec.Meta(ge=0, le=23)]

MAX_DATE_RANGE_DAYS = 366

RunDate = datetime.date
"""The value of `{date}`: a day, or for an hourly run a `datetime` in UTC."""

_TEMPLATE = re.compile(
    r"\{date(?P<first>[+-]\d{1,4}h?)?(?P<range>\.\.date(?P<last>[+-]\d{1,4}h?)?)?"
    r"(?::(?P<format>[^{}]+))?\}"
)
_DIRECTIVE = re.compile(r"%[-_0^#]?(.)")


class ScheduleConfig(ConfigSection, frozen=True, kw_only=True):
    """When the job runs, once `scatterfit schedule` has stored it."""

    time: Annotated[str, msgspec.Meta(pattern=r"\A([01][0-9]|2[0-3]):[0-5][0-9]\Z")]
    """The time of day in UTC, as `"HH:MM"`."""
    interval_hours: Literal[1, 2, 3, 4, 6, 8, 12, 24] = 24
    """The hours between two runs. Below 24, `{date}` is the start of the run's hour."""
    wait_for: Annotated[str, msgspec.Meta(pattern=r"\A[\w.-]*\w\Z", max_length=100)] | None = None
    """The name of a file, such as `"_SUCCESS"`, that every selected partition must have."""
    wait_for_partitions: bool = True
    """Whether a run waits while dated partitions that each of the last runs had are missing."""
    max_delay_seconds: Annotated[float, msgspec.Meta(gt=0, le=86_400)] = 3600.0
    """A date that has no outcome this long after `time` is reported as `missing`. This stops
    neither its run nor the retries of its submission."""

    @property
    def is_hourly(self) -> bool:
        return self.interval_hours < 24

    @property
    def interval(self) -> datetime.timedelta:
        return datetime.timedelta(hours=self.interval_hours)

    @property
    def open_date_count(self) -> int:
        """The number of last due dates of which at least one is older than `max_delay_seconds`."""
        return 1 + math.ceil(self.max_delay_seconds / self.interval.total_seconds())

    def get_due_date(self, now: float) -> RunDate:
        """Return the last date whose start time is not after `now`, in Unix seconds."""
        hours, minutes = map(int, self.time.split(":"))
        if not self.is_hourly:
            return get_utc_date(now - 3600 * hours - 60 * minutes)
        hour = int(now - 60 * minutes) // 3600
        hour -= (hour - hours) % self.interval_hours
        return datetime.datetime.fromtimestamp(3600 * hour, datetime.UTC)

    def get_due_time(self, date: RunDate) -> float:
        """Return the Unix time at which `date` of this schedule becomes due."""
        hours, minutes = map(int, self.time.split(":"))
        return get_instant(date).timestamp() + 60 * minutes + 3600 * hours * (not self.is_hourly)

    def get_first_date(self, start: RunDate) -> RunDate:
        """Return the first date of this schedule that is not before `start`."""
        date = self.get_due_date(self.get_due_time(start))
        return date + self.interval if get_instant(date) < get_instant(start) else date

    def convert_date(self, date: RunDate) -> RunDate:
        """Return a day as its midnight if this schedule is hourly, and otherwise the reverse."""
        instant = get_instant(date)
        return instant if self.is_hourly or instant.hour else instant.date()


class RegistryConfig(ConfigSection, frozen=True, kw_only=True):
    """With this table, a model that passes the gate enters the registry of the job's name."""

    warm_start: bool = True
    """Whether to continue from the last promoted model. A run that repeats its rows starts from
    scratch regardless, and so does a date range in a path that follows a run from scratch on
    several paths. `data.train_range` skips the trained rows instead."""
    late_rows: Literal["train", "skip"] | None = None
    """For files that may mix late rows with trained ones, as after a rewrite or a wider filter:
    whether to `train` on their hours again, or to `skip` late rows. By default, the run is
    refused."""
    require_comparison: bool = True
    """Whether to refuse a model if the incumbent cannot be scored on the new holdout. With false,
    such a model only has to meet the other bounds. A comparison that is possible always counts."""
    require_approval: bool = False
    """Whether a model that passes the gate waits for `scatterfit registry promote`. It is off so
    that nights need nobody. Turn it on if a person or another test must check each model."""
    promote: bool = True
    """With false, as in `train --no-promote`, the run is a trial. It has the usual base and
    verdict, but leaves the registry and the outcome of its date unchanged."""
    keep_count: Annotated[int, msgspec.Meta(ge=1, le=999_999)] | None = None
    """Each promotion deletes the models and runs before this many last models. The default keeps
    all, since a deleted model cannot be served again."""
    max_normalized_entropy: PositiveFloat = 0.99
    """The bound on the holdout, and on the last third of the training rows. A constant has 1.
    With an incumbent, it applies to the model with the best intercept for the holdout."""
    max_calibration_ratio: Annotated[float, msgspec.Meta(ge=1, le=1e12)] = 1.25
    """The factor by which the mean prediction may differ from the holdout's positive rate, beyond
    a difference that the incumbent has too, or for a first model, parts of the training rows."""
    max_log_loss_ratio: PositiveFloat = 1.002
    """The bound on the holdout log loss, relative to the incumbent's on the same rows. A difference
    that only the intercepts cause is left to `max_calibration_ratio`. Sampling noise may exceed the
    bound by two standard errors, up to 0.003."""
    max_auc_gain_share: Probability = 0.6
    """The share of the incumbent's distance to a perfect AUC, plus a margin of up to 0.03, that a
    model may gain. More counts as a leaked label. 1 allows any gain."""
    min_incumbent_auc: Probability = 0.55
    """Below this AUC of the incumbent on the new holdout, the labels count as corrupt."""
    max_incumbent_calibration_ratio: Annotated[float, msgspec.Meta(ge=1, le=1e12)] = 1.75
    """The same for the factor between its mean prediction and the positive rate. It is waived
    if a third of the last 28 models predicted that rate within `max_calibration_ratio`, on four
    or more days of the week."""
    max_first_positive_rate: Probability = 0.6
    """Without an incumbent to compare with, a higher positive rate counts as flipped labels."""
    min_row_ratio: Probability = 0.5
    """The bound on the training rows, relative to the median of the last 7 promoted models."""
    min_presence_ratio: Probability = 0.1
    """The bound on the share of training rows in which a field has a value, relative to that
    share in the incumbent's training rows."""


def get_utc_date(time: float) -> datetime.date:
    return datetime.datetime.fromtimestamp(time, datetime.UTC).date()


def get_instant(date: RunDate) -> datetime.datetime:
    """Return the start of `date` in UTC, by which days and hours are compared."""
    if not isinstance(date, datetime.datetime):
        date = datetime.datetime.combine(date, datetime.time())
    return date.replace(tzinfo=date.tzinfo or datetime.UTC).astimezone(datetime.UTC)


def join_date(day: datetime.date, hour: int | None) -> RunDate:
    """Return the date that a record stores as `day` and `hour`."""
    return day if hour is None else get_instant(day).replace(hour=hour)


def split_date(date: RunDate) -> tuple[datetime.date, int | None]:
    """The inverse of `join_date`. An instant stands for its hour."""
    instant = get_instant(date)
    return instant.date(), instant.hour if isinstance(date, datetime.datetime) else None


def parse_date(text: str) -> RunDate:
    """Return an ISO 8601 day or instant. Raises `ValueError` for other text."""
    try:
        return datetime.date.fromisoformat(text)
    except ValueError:
        return datetime.datetime.fromisoformat(text)


def format_date(date: RunDate) -> str:
    return date.isoformat().replace("+00:00", "Z")


def has_date_template(pattern: str) -> bool:
    return "{date" in pattern


def has_date_range(pattern: str) -> bool:
    return any(match["range"] for match in _TEMPLATE.finditer(pattern))


def has_only_past_dates(pattern: str) -> bool:
    """Return whether each template of `pattern` ends before `{date}`."""
    offsets = (m["last"] if m["range"] else m["first"] for m in _TEMPLATE.finditer(pattern))
    return all(_parse_offset(offset) < datetime.timedelta() for offset in offsets)


def generalize_templates(pattern: str) -> str:
    """Return a pattern with wildcards that selects what `pattern` selects on any date."""
    wildcards = _TEMPLATE.sub(lambda match: _DIRECTIVE.sub("\0", match["format"] or "\0"), pattern)
    return re.sub(r"\*?\0[\0*]*", "*", wildcards)


def index_expanded_days(pattern: str, date: RunDate) -> dict[str, datetime.date | None]:
    """Return the day of each expansion of `pattern`, or None if it names no single whole day."""
    matches = {
        (_parse_offset(m["first"]), bool(m["range"])): m for m in _TEMPLATE.finditer(pattern)
    }
    expand_date_templates(pattern, date)  # Raises for an invalid template.
    match = next(iter(matches.values()))
    has_day = len(matches) == 1 and not _has_hours(match, date)
    days = (datetime.date(2001, 1, day) for day in (1, 2, 3))
    has_day = has_day and len({expand_date_templates(pattern, day) for day in days}) == 3
    return {
        expand_date_templates(pattern, date, index): (
            _shift_date(match, date, index) if has_day else None
        )
        for index in range(_count_days(pattern))
    }


def expand_date_ranges(patterns: Iterable[str], date: datetime.date) -> tuple[str, ...]:
    """Return `patterns` without templates. One with `{date-7..date-1}` repeats for each day."""
    return tuple(
        path
        for pattern in patterns
        # With a format such as %Y/%m, several days have the same path.
        for path in dict.fromkeys(
            expand_date_templates(pattern, date, index) for index in range(_count_days(pattern))
        )
    )


def names_instant(pattern: str, date: RunDate, instant: datetime.datetime) -> bool:
    """Return whether `pattern` on `date` expands to the path of the period that has `instant`."""

    def format_instant(match: re.Match[str]) -> str:
        if match["format"]:
            return instant.strftime(match["format"])
        return format_date(instant if _has_hours(match, date) else instant.date())

    return _TEMPLATE.sub(format_instant, pattern) in _expand_pattern(pattern, date)


@lru_cache
def _expand_pattern(pattern: str, date: RunDate) -> frozenset[str]:
    return frozenset(expand_date_ranges([pattern], date))


def _count_days(pattern: str) -> int:
    counts = {
        (_parse_offset(match["last"]) - _parse_offset(match["first"])) // _get_step(match) + 1
        for match in _TEMPLATE.finditer(pattern)
        if match["range"]
    }
    if len(counts) > 1:
        raise InvalidJobError(f"{pattern}: the date ranges of one path must have the same length")
    day_count = next(iter(counts), 1)
    if not 1 <= day_count <= MAX_DATE_RANGE_DAYS:
        raise InvalidJobError(
            f"{pattern}: a date range must start with its earlier date and have at most "
            f"{MAX_DATE_RANGE_DAYS} days or hours"
        )
    return day_count


def _parse_offset(text: str | None) -> datetime.timedelta:
    text = text or "0"
    return datetime.timedelta(hours=int(text[:-1]) if text.endswith("h") else 24 * int(text))


def _has_hour_offset(match: re.Match[str]) -> bool:
    return any(offset and offset.endswith("h") for offset in match.group("first", "last"))


def _has_hours(match: re.Match[str], date: RunDate) -> bool:
    return isinstance(date, datetime.datetime) or _has_hour_offset(match)


def _get_step(match: re.Match[str]) -> datetime.timedelta:
    return datetime.timedelta(hours=1 if _has_hour_offset(match) else 24)


def _shift_date(match: re.Match[str], date: RunDate, step_index: int) -> RunDate:
    offset = _parse_offset(match["first"]) + _get_step(match) * step_index * bool(match["range"])
    return (get_instant(date) if _has_hours(match, date) else date) + offset


def expand_date_templates(pattern: str, date: RunDate, step_index: int = 0) -> str:
    """Replace `{date}`, `{date-1h}` and `{date-1:%Y/%m/%d}`, and a range by step `step_index`."""

    def expand_template(match: re.Match[str]) -> str:
        # A whole clock, as in a timestamp's literal, means midnight.
        directives = set(_DIRECTIVE.findall(match["format"] or ""))
        if directives.intersection("HIkl") and not ("M" in directives or _has_hours(match, date)):
            raise InvalidJobError(
                f"{pattern}: {{date}} is a day, so %H would always be midnight; write "
                "the hour itself, or * for all hours of a path, or set schedule.interval_hours"
            )
        try:
            shifted = _shift_date(match, date, step_index)
        except OverflowError:
            raise InvalidJobError(f"{pattern}: {match[0]} is out of range for {date}") from None
        return shifted.strftime(match["format"]) if match["format"] else format_date(shifted)

    expanded = _TEMPLATE.sub(expand_template, pattern)
    if has_date_template(expanded):
        raise InvalidJobError(
            f"{pattern}: invalid date template; expected {{date}}, {{date-1}}, {{date-6h}}, "
            "{date-1:%Y%m%d} or {date-7..date-1}"
        )
    return expanded
