"""The flags that classify a categorical value, and the mask by which a column reacts to them.

A value keeps its spelling if its notation is in the mask, and is refused if its class is.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from scatterfit.config.features import FeatureSpec, ValueKind, ValueRules
from scatterfit.core.rows import ValueSample

# Letter case matters, as it does in pandas and Arrow: `none`, `na` and `nat` are ordinary values.
# The markers that are least likely to be real values come first.
NULL_MARKERS = (
    rb"\N,NULL,null,<NA>,NaT,NaN,nan,-NaN,-nan,#NA,#N/A,#N/A N/A,"
    rb"1.#IND,-1.#IND,1.#QNAN,-1.#QNAN,None,N/A,n/a,NA"
).split(b",")
MISSING_NOTATIONS = (rb"\\N", *NULL_MARKERS)

CLASS_COUNT = 8
MISSING, INTEGER, LONG_INTEGER, ROUNDED_INTEGER, INSTANT, NAMED_ZONE, LIST, PHRASE = (
    1 << index for index in range(CLASS_COUNT)
)
CLASS_MASK = (1 << CLASS_COUNT) - 1

_NAMES = (
    *("padded_integer", "whole_number", "fraction", "long_fraction"),
    *("boolean_letter", "boolean_word", "time", "uuid"),
    *(marker.decode() for marker in MISSING_NOTATIONS),
    *("version_3", "version_4"),
)
NOTATIONS = {name: 1 << index for index, name in enumerate(_NAMES, CLASS_COUNT)}
"""The flag of each name in `ValueRules.kept_notations`."""
(
    PADDED_INTEGER, WHOLE_NUMBER, FRACTION, LONG_FRACTION,
    BOOLEAN_LETTER, BOOLEAN_WORD, TIME, UUID,
    ESCAPED_HIVE_NULL, HIVE_NULL, *_,
) = NOTATIONS.values()  # fmt: skip

NULL_WORDS = sum(NOTATIONS[marker.decode()] for marker in NULL_MARKERS) - HIVE_NULL
"""The null markers that can also be values."""

INTEGER_NOTATIONS = PADDED_INTEGER | BOOLEAN_LETTER
"""The spellings of an integer that can also be other values."""

LISTS_INTEGERS = INTEGER
"""In `FeatureSpec.watched_notations`: tasks report each integer, and not only its spelling code."""
HEXADECIMAL = 1 << 60
ONE_DECIMAL = 1 << 61
"""Only samples have these two flags: of a value such as `0x1a`, and of one such as `2.9`."""
VERSION_1 = 1 << 62
"""In a mask, selects the rules of feature version 1, which have no canonical text."""
VERSION_3 = NOTATIONS["version_3"]
"""In a mask, rounds long fractions to 7 digits, and hashes UUIDs and durations as text."""
VERSION_4 = NOTATIONS["version_4"]
"""In a mask, keeps all digits of a float32 that has up to 12."""
VERSION_MASK = VERSION_1 | VERSION_3 | VERSION_4
VERSION_NOTATIONS = {
    1: ("version_1",),
    2: (r"\\N", "version_3"),
    3: ("version_3",),
    4: ("version_4",),
}
"""The `kept_notations` with which a column hashes like an earlier feature version."""
DISTINCT_NOTATIONS = {name for name in _NAMES if not name.startswith(("version_", "\\"))}
"""What a column keeps if `data.spellings` declares its spellings distinct."""

REFUSED_CLASSES: dict[ValueKind, int] = {
    "text": 0,
    "word": 0,
    "integer": ROUNDED_INTEGER,
    "instant": LONG_INTEGER | NAMED_ZONE,
    "zoned_instant": LONG_INTEGER,
}


def name_notations(masks: Iterable[int]) -> set[str]:
    """Return the names of the notations in any of `masks`."""
    return {name for mask in set(masks) - {0} for name, flag in NOTATIONS.items() if flag & mask}


def has_mostly(sample: ValueSample, flag: int) -> bool:
    """Return whether most values that are not missing have `flag`."""
    present_count = (sample.flags & MISSING == 0).sum()
    return bool(2 * (sample.flags & flag != 0).sum() > present_count)


def get_categorical_rules(features: FeatureSpec, name: str) -> ValueRules:
    """Return the rules of the column `name` in the terms of the current feature version."""
    rules = features.get_value_rules(name)
    names = VERSION_NOTATIONS.get(features.version, ())
    return replace(rules, kept_notations=tuple(sorted({*rules.kept_notations, *names})))


def get_value_mask(features: FeatureSpec, name: str, refuses_lists: bool) -> int:
    """Return the notations that the categorical column `name` keeps and the classes it refuses.

    `refuses_lists` is for rows to predict. In training, and as the element of a list, a value that
    resembles a list is a rare value like any other.
    """
    rules = get_categorical_rules(features, name)
    if rules.kept_notations == VERSION_NOTATIONS[1]:
        return VERSION_1 | PADDED_INTEGER
    mask = sum(map(NOTATIONS.__getitem__, rules.kept_notations)) | REFUSED_CLASSES[rules.kind]
    return mask | LIST if refuses_lists and rules.kind != "text" else mask
