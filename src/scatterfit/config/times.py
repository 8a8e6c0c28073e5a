"""The instants and time ranges of a job, in microseconds since 1970 UTC."""

import datetime

MICROSECONDS_PER_HOUR = 3_600_000_000
MICROSECONDS_PER_DAY = 24 * MICROSECONDS_PER_HOUR
MAX_ZONE_DIFFERENCE = 26 * MICROSECONDS_PER_HOUR
MAX_INSTANT = 253_402_300_800_000_000 - 1
"""The end of the year 9999, which is the last one in ISO 8601."""

_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_MICROSECOND = datetime.timedelta(microseconds=1)


def count_microseconds(instant: datetime.datetime) -> int:
    """Return the microseconds from 1970 to `instant`, which is in UTC unless it has a zone."""
    return (instant.replace(tzinfo=instant.tzinfo or datetime.UTC) - _EPOCH) // _MICROSECOND


def parse_instant(text: str) -> int:
    """Return an ISO 8601 instant, or the start of a date. Raises `ValueError` for other text."""
    try:
        return count_microseconds(datetime.datetime.fromisoformat(text))
    except ValueError:
        raise ValueError(
            f"{text!r:.60} is no date or instant, expected text such as '2026-03-01', "
            "'2026-03-01T07:00:00Z' or '{date-1}'"
        ) from None


def parse_time_range(bounds: tuple[str, str] | None) -> tuple[int, int] | None:
    """Return the half-open range of `data.train_range` or `data.holdout_range` of a loaded job."""
    if bounds is None:
        return None
    lower, upper = map(parse_instant, bounds)
    if lower >= upper:
        raise ValueError(f"{list(bounds)} is empty, because a range excludes its end")
    return lower, upper


def format_time(microseconds: float) -> str:
    """Return an instant in ISO 8601, midnight as its date, and beyond that range its year."""
    try:
        instant = _EPOCH + round(microseconds) * _MICROSECOND
    except OverflowError:
        return f"the year {1970 + microseconds // (365.2425 * MICROSECONDS_PER_DAY):.0f}"
    return instant.isoformat().replace("+00:00", "Z").removesuffix("T00:00:00Z")
