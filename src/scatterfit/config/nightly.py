"""The `[schedule]` and `[registry]` tables, and date templates in paths."""

import datetime
import re
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from scatterfit.config.section import ConfigSection, PositiveFloat
from scatterfit.errors import InvalidJobError

Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]

MAX_DATE_RANGE_DAYS = 366

_TEMPLATE = re.compile(
    r"\{date(?P<first>[+-]\d{1,4})?(?P<range>\.\.date(?P<last>[+-]\d{1,4})?)?"
    r"(?::(?P<format>[^{}]+))?\}"
)
_DIRECTIVE = re.compile(r"%[-_0^#]?(.)")


class ScheduleConfig(ConfigSection, frozen=True, kw_only=True):
    """When the job runs, once `scatterfit schedule` has stored it."""

    time: Annotated[str, msgspec.Meta(pattern=r"\A([01][0-9]|2[0-3]):[0-5][0-9]\Z")]
    """The time of day in UTC, as `"HH:MM"`."""
    max_delay_seconds: Annotated[float, msgspec.Meta(gt=0, le=86_400)] = 3600.0
    """A date that has no outcome this long after `time` is reported as `missing`. This stops
    neither its run nor the retries of its submission."""

    def get_due_date(self, now: float) -> datetime.date:
        """Return the last date whose start time is not after `now`, in Unix seconds."""
        hours, minutes = map(int, self.time.split(":"))
        return get_utc_date(now - 3600 * hours - 60 * minutes)


class RegistryConfig(ConfigSection, frozen=True, kw_only=True):
    """With this table, a model that passes the gate enters the registry of the job's name."""

    warm_start: bool = True
    """Whether to continue from the last promoted model. A run that repeats its rows, as with a date
    range in a path, starts from scratch regardless. `data.train_range` skips those rows instead."""
    late_rows: Literal["train", "skip"] | None = None
    """For rewritten files that may mix late rows with trained ones, also after a deletion: whether
    to `train` on their hours again, or to `skip` late rows. By default, the run is refused."""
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
    """The bound on the holdout, and on the last third of the training rows. A constant has 1."""
    max_calibration_ratio: Annotated[float, msgspec.Meta(ge=1, le=1e12)] = 1.25
    """The factor by which the mean prediction may differ from the holdout's positive rate, beyond
    a difference that the incumbent has too, or for a first model, parts of the training rows."""
    max_log_loss_ratio: PositiveFloat = 1.002
    """The bound on the holdout log loss, relative to the incumbent's on the same rows. A difference
    that only the intercepts cause is left to `max_calibration_ratio`. Sampling noise may exceed the
    bound by two standard errors, up to 0.003."""
    min_incumbent_auc: Probability = 0.55
    """Below this AUC of the incumbent on the new holdout, the labels count as corrupt."""
    max_incumbent_calibration_ratio: Annotated[float, msgspec.Meta(ge=1, le=1e12)] = 1.75
    """The same for the factor between its mean prediction and the positive rate."""
    max_first_positive_rate: Probability = 0.6
    """Without an incumbent to compare with, a higher positive rate counts as flipped labels."""
    min_row_ratio: Probability = 0.5
    """The bound on the training rows, relative to the median of the last 7 promoted models."""
    min_presence_ratio: Probability = 0.1
    """The bound on the share of training rows in which a field has a value, relative to that
    share in the incumbent's training rows."""


def get_utc_date(time: float) -> datetime.date:
    return datetime.datetime.fromtimestamp(time, datetime.UTC).date()


def has_date_template(pattern: str) -> bool:
    return "{date" in pattern


def has_date_range(pattern: str) -> bool:
    return any(match["range"] for match in _TEMPLATE.finditer(pattern))


def index_expanded_days(pattern: str, date: datetime.date) -> dict[str, datetime.date | None]:
    """Return the day of each expansion of `pattern`, or None if it names several, as `%Y/%m`."""
    offsets = {(int(m["first"] or 0), bool(m["range"])) for m in _TEMPLATE.finditer(pattern)}
    day = datetime.date(2001, 1, 1)
    paths = {expand_date_templates(pattern, day + datetime.timedelta(i)) for i in range(3)}
    has_day = len(offsets) == 1 and len(paths) == 3
    return {
        expand_date_templates(pattern, date, index): (
            date + datetime.timedelta(min(offsets)[0] + index) if has_day else None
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


def _count_days(pattern: str) -> int:
    counts = {
        int(match["last"] or 0) - int(match["first"] or 0) + 1
        for match in _TEMPLATE.finditer(pattern)
        if match["range"]
    }
    if len(counts) > 1:
        raise InvalidJobError(f"{pattern}: the date ranges of one path must have the same length")
    day_count = next(iter(counts), 1)
    if not 1 <= day_count <= MAX_DATE_RANGE_DAYS:
        raise InvalidJobError(
            f"{pattern}: a date range must start with its earlier date and have at most "
            f"{MAX_DATE_RANGE_DAYS} days"
        )
    return day_count


def expand_date_templates(pattern: str, date: datetime.date, day_index: int = 0) -> str:
    """Replace `{date}`, `{date-1}` and `{date-1:%Y/%m/%d}`, and a range by its day `day_index`."""

    def format_date(match: re.Match[str]) -> str:
        # A whole clock, as in a timestamp's literal, means midnight.
        directives = set(_DIRECTIVE.findall(match["format"] or ""))
        if directives.intersection("HIkl") and "M" not in directives:
            raise InvalidJobError(
                f"{pattern}: {{date}} is a day, so %H would always be midnight; write "
                "the hour itself, or * for all hours of a path"
            )
        offset = int(match["first"] or 0) + (day_index if match["range"] else 0)
        try:
            shifted = date + datetime.timedelta(offset)
        except OverflowError:
            raise InvalidJobError(f"{pattern}: {match[0]} is out of range for {date}") from None
        return shifted.strftime(match["format"] or "%Y-%m-%d")

    expanded = _TEMPLATE.sub(format_date, pattern)
    if has_date_template(expanded):
        raise InvalidJobError(
            f"{pattern}: invalid date template; expected {{date}}, {{date-1}}, {{date-1:%Y%m%d}} "
            "or {date-7..date-1}"
        )
    return expanded
