"""Why a value was refused, in any format. The kernels report only which one it was."""

import re

from scatterfit.data.features import notations
from scatterfit.data.features.column_kernels import classify_strings, parse_strings
from scatterfit.data.features.profiles import create_string_column

_CAUSES = {
    notations.LIST: "is a serialized list, but the training input has one value per row",
    notations.NAMED_ZONE: "has a named time zone, unlike the training input; write an offset",
    notations.ROUNDED_INTEGER: (
        "is a floating-point number too large to be an exact identifier; write all its digits"
    ),
    notations.LONG_INTEGER: "is a number, but the training input has timestamps; write ISO 8601",
}


def describe_invalid_number(value: object, location: str) -> str:
    """Return the cause of an error about a numeric value."""
    _, is_number = parse_strings(*create_string_column(str(value).encode()), True)
    if is_number[0]:
        return (
            f"the time {value!s:.42} in {location} has another unit than in the training input, "
            "such as milliseconds for seconds. A timestamp counts as seconds"
        )
    cause = f"invalid number {value!r:.42} in {location}"
    if re.fullmatch(r" *[-+]?[0-9.]*[0-9],[0-9][0-9,.]* *", str(value)):
        return f"{cause}; write numbers without a decimal comma or thousands separator"
    return cause


def describe_invalid_text(value: bytes, location: str) -> str:
    """Return the cause of an error about a categorical value."""
    try:
        text = value.decode()
    except UnicodeDecodeError:
        return f"invalid UTF-8 {value!r:.60} in {location}; convert the file to UTF-8"
    flags = classify_strings(*create_string_column(value), 1, 0)[0, 0]
    cause = next(cause for flag, cause in _CAUSES.items() if flags & flag)
    return f"{text!r:.60} in {location} {cause}"
