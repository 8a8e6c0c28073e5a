"""Kernels that parse dates, instants, times of day and durations, and write their text.

A position is a memory address. A scan that fails returns `_FAILED`, and so does every later one.
"""

from numpy import uint64

from scatterfit.data.features.value_kernels import truncate_word
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte, load_word, store_byte

NOT_A_TIME, TIME_OF_DAY, INSTANT = range(3)
NANOSECONDS_PER_SECOND = 10**9

_FAILED = 2**62
_SPACE, _PLUS, _MINUS, _POINT, _COMMA, _SLASH, _COLON, _ZERO = b" +-.,/:0"
_LETTER_T, _LETTER_Z, _OPENING_BRACKET, _CLOSING_BRACKET = b"TZ[]"
_UTC = uint64(int.from_bytes(b"UTC", "little"))
_DAYS = uint64(int.from_bytes(b" days", "little"))
_SECONDS_PER_DAY = 86_400
_DAYS_PER_ERA = 146_097
"""The Gregorian calendar repeats after 400 years. The arithmetic starts each year in March."""
_EPOCH_DAY = 719_468
"""The days from 0000-03-01 to 1970-01-01."""


@inline_kernel
def _peek_byte(position: int, end: int) -> int:
    return load_byte(position) if position < end else -1


@inline_kernel
def _has_digit(position: int, end: int) -> bool:
    return 0 <= _peek_byte(position, end) - _ZERO <= 9


@kernel
def _scan_digits(position: int, end: int, size: int, maximum: int) -> tuple[int, int]:
    """Return the value of exactly `size` digits, and the next position."""
    value = 0
    for address in range(position, position + size):
        if not _has_digit(address, end):
            return 0, _FAILED
        value = 10 * value + load_byte(address) - _ZERO
    return value, (position + size if value <= maximum else _FAILED)


@inline_kernel
def _skip_byte(position: int, end: int, byte: int) -> int:
    """Return the position after an optional `byte`."""
    return position + int(_peek_byte(position, end) == byte)


@inline_kernel
def _count_days(year: int, month: int, day: int) -> int:
    """Return the days since 1970-01-01."""
    year -= int(month <= 2)
    day_of_year = (153 * ((month + 9) % 12) + 2) // 5 + day - 1
    return 365 * year + year // 4 - year // 100 + year // 400 + day_of_year - _EPOCH_DAY


@inline_kernel
def _split_days(days: int) -> tuple[int, int, int]:
    """Return (year, month, day), the inverse of `_count_days`."""
    year = 400 * (days + _EPOCH_DAY) // _DAYS_PER_ERA
    year += int(_count_days(year + 1, 3, 1) <= days)
    month = ((5 * (days - _count_days(year, 3, 1)) + 2) // 153 + 2) % 12 + 1
    year += int(month <= 2)
    return year, month, days - _count_days(year, month, 1) + 1


@inline_kernel
def _scan_date(position: int, end: int) -> tuple[int, int]:
    """Return the days since 1970-01-01, and the next position."""
    year, position = _scan_digits(position, end, 4, 9999)
    separator = _peek_byte(position, end)
    separator_size = int(separator in (_MINUS, _SLASH))
    month, position = _scan_digits(position + separator_size, end, 2, 12)
    if separator_size and _peek_byte(position, end) != separator:
        return 0, _FAILED
    day, position = _scan_digits(position + separator_size, end, 2, 31)
    days = _count_days(year, month, day)
    # Without separators and a time, the digits are an identifier.
    is_date = separator_size == 1 or _peek_byte(position, end) == _LETTER_T
    return days, (position if is_date and _split_days(days) == (year, month, day) else _FAILED)


@kernel
def _scan_clock(position: int, end: int) -> tuple[int, int]:
    """Return the seconds of `HH`, `HH:MM` or `HH:MM:SS`, and the next position.

    The colons are optional.
    """
    hours, position = _scan_digits(position, end, 2, 23)
    seconds = 3600 * hours
    for unit in (60, 1):
        first_digit = _skip_byte(position, end, _COLON)
        if not _has_digit(first_digit, end):
            break
        count, position = _scan_digits(first_digit, end, 2, 59)
        seconds += unit * count
    return seconds, position


@inline_kernel
def _scan_time(start: int, end: int) -> tuple[int, int, int]:
    """Return (seconds since midnight, nanoseconds, next position)."""
    seconds, position = _scan_clock(start, end)
    nanoseconds = 0
    if position - start >= len("HHMMSS") and _peek_byte(position, end) in (_POINT, _COMMA):
        unit = NANOSECONDS_PER_SECOND
        position += 1
        while unit > 1 and _has_digit(position, end):
            unit //= 10
            nanoseconds += unit * (load_byte(position) - _ZERO)
            position += 1
    return seconds, nanoseconds, position


@inline_kernel
def _scan_zone(position: int, end: int) -> tuple[int, int]:
    """Return the seconds by which an optional zone is ahead of UTC, and the next position."""
    position = _skip_byte(position, end, _SPACE)
    byte = _peek_byte(position, end)
    offset = 0
    if byte in (_PLUS, _MINUS):
        offset, position = _scan_clock(position + 1, end)
    elif byte == _LETTER_Z:
        position += 1
    elif end - position == 3 and truncate_word(load_word(position), 3) == _UTC:
        return 0, end
    else:
        return 0, position
    # A JVM appends the name of the zone, as in `+01:00[Europe/Paris]`.
    if _peek_byte(position, end) == _OPENING_BRACKET and load_byte(end - 1) == _CLOSING_BRACKET:
        position = end
    return (-offset if byte == _MINUS else offset), position


@kernel
def parse_time(start: int, end: int) -> tuple[int, int, int]:
    """Return (kind, seconds, nanoseconds), since midnight or since 1970-01-01 in UTC."""
    if _peek_byte(start + 2, end) == _COLON:
        seconds, nanoseconds, position = _scan_time(start, end)
        return (TIME_OF_DAY if position == end else NOT_A_TIME), seconds, nanoseconds
    days, position = _scan_date(start, end)
    seconds = nanoseconds = 0
    if _peek_byte(position, end) in (_SPACE, _LETTER_T):
        seconds, nanoseconds, position = _scan_time(position + 1, end)
        offset, position = _scan_zone(position, end)
        seconds -= offset
    seconds += _SECONDS_PER_DAY * days
    is_valid = position == end and 1 <= _split_days(seconds // _SECONDS_PER_DAY)[0] <= 9999
    return (INSTANT if is_valid else NOT_A_TIME), seconds, nanoseconds


@kernel
def _write_digits(position: int, value: int, size: int, suffix: int) -> int:
    """Write `size` digits and the byte `suffix`, and return the next position."""
    for address in range(position + size - 1, position - 1, -1):
        store_byte(address, _ZERO + value % 10)
        value //= 10
    store_byte(position + size, suffix)
    return position + size + 1


@kernel
def write_duration(start: int, end: int, output: int) -> int:
    """Write the seconds of a token such as pandas's `-1 days +23:59:58.5`. Return the end, or 0."""
    first_digit = _skip_byte(start, end, _MINUS)
    position = first_digit
    while position - first_digit < 6 and _has_digit(position, end):
        position += 1
    if position == first_digit or truncate_word(load_word(position), 5) != _DAYS:
        return 0
    days = _scan_digits(first_digit, end, position - first_digit, 999_999)[0]
    position += 5
    seconds = nanoseconds = 0
    if _peek_byte(position, end) == _SPACE:
        position = _skip_byte(position + 1, end, _PLUS)
        if _peek_byte(position + 2, end) != _COLON:
            return 0
        seconds, nanoseconds, position = _scan_time(position, end)
    if position != end:
        return 0
    seconds += _SECONDS_PER_DAY * (days if first_digit == start else -days)
    store_byte(output, _MINUS if seconds < 0 else _PLUS)
    if seconds < 0 < nanoseconds:
        seconds += 1
        nanoseconds = NANOSECONDS_PER_SECOND - nanoseconds
    output = _write_digits(output + 1, abs(seconds), 11, _POINT)
    return _write_digits(output, nanoseconds, 9, _SPACE) - 1


@kernel
def write_time(kind: int, seconds: int, nanoseconds: int, position: int) -> int:
    """Write the canonical text of a result of `parse_time`, and return its end."""
    days, seconds = divmod(seconds, _SECONDS_PER_DAY)
    if kind == INSTANT:
        year, month, day = _split_days(days)
        position = _write_digits(position, year, 4, _MINUS)
        position = _write_digits(position, month, 2, _MINUS)
        position = _write_digits(position, day, 2, _SPACE)
        if seconds == 0 and nanoseconds == 0:
            return position - 1
    position = _write_digits(position, seconds // 3600, 2, _COLON)
    position = _write_digits(position, seconds // 60 % 60, 2, _COLON)
    position = _write_digits(position, seconds % 60, 2, _POINT)
    if nanoseconds:
        position = _write_digits(position, nanoseconds, 9, _SPACE)
        while load_byte(position - 2) == _ZERO:
            position -= 1
    return position - 1
