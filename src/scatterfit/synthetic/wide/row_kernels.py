"""Kernels that sample a wide impression, with the attributes of its item and of its user.

The true logits are those of the streams, plus terms of the further features. The attributes, the
item's vector and the user's segment are only in the tables. During each version, a user also has or
lacks an *intent* to click, which only the `recent_click_count` of the next version reveals.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import compute_probability, hash_key
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.synthetic.sampling import sample_uniform
from scatterfit.synthetic.streams.row_kernels import (
    CATEGORY,
    FEATURE_COUNT,
    ITEM,
    PLACEMENT,
    SITE,
    USER,
    compute_logits,
    draw_events,
    draw_value,
    fill_features,
    get_parameter,
)
from scatterfit.synthetic.streams.workload import DAY_MS
from scatterfit.synthetic.wide.workload import VERSION_DELAY_SECONDS

CONTEXT_SIZES = (
    *(2, 2, 2, 2, 2, 3, 3, 4, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32, 50, 60, 100, 200, 500, 2000),
    *(2, 2, 3, 4, 5, 6, 8, 12, 16, 30, 80, 1000, 100_000),
)
MEASURE_SIZES = (4, 6, 8, 10, 12, 16, 20, 24, 30, 50, 100, 400)
"""The numbers of values of the further logged features, which are categorical and numeric."""
LIST_SIZES = (300, 20_000, 60)
"""The same for the lists' elements. The first list has categories of items."""
MAX_LIST_LENGTH = 10
ITEM_SIZES = (16, 6, 200_000, 200, 2)
TRAIT_SIZES = (2, 3, 4, 5, 8, 12, 30, 100, 2000)
"""The same for the further attributes of an item, and for the constant ones of a user."""
SEGMENT_COUNT = 24
CATEGORY_COUNT = 300
VECTOR_LENGTH = 16

# The columns of a row that follow those of the streams.
CONTEXTS = FEATURE_COUNT
MEASURES = CONTEXTS + len(CONTEXT_SIZES)
ITEM_ATTRIBUTES = MEASURES + len(MEASURE_SIZES)
TRAITS = ITEM_ATTRIBUTES + len(ITEM_SIZES)
SEGMENT = TRAITS + len(TRAIT_SIZES)
FAVORITE, RECENT_CLICKS, HAS_INTENT, VISITOR_KIND, LIST_LENGTHS = range(SEGMENT + 1, SEGMENT + 6)
ELEMENTS = LIST_LENGTHS + len(LIST_SIZES)
COLUMN_COUNT = ELEMENTS + len(LIST_SIZES) * MAX_LIST_LENGTH

MEMBER, ANONYMOUS, BOT = range(3)
"""The values of `VISITOR_KIND`."""
ANONYMOUS_SHARE = 1 / 3
BOT_SHARE = 0.1
BOT_COUNT = 5
NEW_ITEM_SHARE = 0.1
"""Of the impressions: those of items that are popular for one day."""
UNLISTED_SHARE = 0.02
VECTORLESS_SHARE = 0.03
LATE_SIGNUP_SHARE = 0.03
"""Of the users: those whose first version follows some of their impressions."""
INTENT_SHARE = 0.1
INTENT_EFFECT = 2.0
CLICK_OFFSET = -0.5
BOT_EFFECT = -2.0

# The streams' kernels use the salts below 256 for a seed, so these have another seed.
_SEED_OFFSET = 1 << 32
_KIND, _IS_NEW, _IS_LISTED, _HAS_VECTOR, _VECTOR, _CENTROID, _TASTE, _VERSIONS = range(200, 208)
_CONTEXT_SIZES = np.array([*CONTEXT_SIZES, *MEASURE_SIZES])
_LIST_SIZES = np.array(LIST_SIZES)
_ITEM_SIZES = np.array(ITEM_SIZES)
_TRAIT_SIZES = np.array(TRAIT_SIZES)
_SPECTRUM = 1 / np.sqrt(np.arange(1, VECTOR_LENGTH + 1))
_DEVIATIONS = np.repeat(
    [0.0, 0.035, 0.1, 0.06, 0.25],
    np.diff([0, CONTEXTS, ITEM_ATTRIBUTES, TRAITS, SEGMENT, FAVORITE]),
)
"""The standard deviation of the effect of each further column's values."""


class Population(NamedTuple):
    seed: int
    item_count: int
    user_count: int
    end_time: int
    """Of the holdout's day. Each user's last version is later."""


@inline_kernel
def _draw(seed: int, key: int, salt: int, count: int, exponent: int) -> int:
    return draw_value(seed + _SEED_OFFSET, key, salt, count, exponent)


@inline_kernel
def _draw_fraction(seed: int, key: int, salt: int) -> float:
    return sample_uniform(np.uint64(key), (seed + _SEED_OFFSET << 8) + salt)


@inline_kernel
def _draw_parameters(seed: int, key: int, salt: int) -> np.uint64:
    """Return 8 numbers of unit variance, for `get_parameter`."""
    return hash_key(np.uint64(key), np.uint64((seed + _SEED_OFFSET << 9) + salt))


@inline_kernel
def count_versions(seed: int, user: int) -> int:
    return 2 + _draw(seed, user, _VERSIONS, 3, 1)


@kernel
def get_version_time(population: Population, user: int, version: int) -> int:
    """The times ascend. Those between the first and the last version divide the logs' days."""
    seed, end_time = population.seed, population.end_time
    count = count_versions(seed, user)
    fraction = _draw_fraction(seed, 8 * user + version, _VERSIONS + 1)
    if version == count - 1:
        return end_time + int(fraction * DAY_MS)
    if version or _draw_fraction(seed, user, _VERSIONS + 2) < LATE_SIGNUP_SHARE:
        return int((version + fraction) * end_time / (count - 1))
    return -int((1 + 100 * fraction) * DAY_MS)


@kernel
def fill_user(seed: int, user: int, version: int, row: NDArray[np.int32]) -> None:
    for index, size in enumerate(_TRAIT_SIZES):
        row[TRAITS + index] = _draw(seed, user, TRAITS + index, size, 2)
    key = 8 * user + version
    row[SEGMENT] = _draw(seed, key, SEGMENT, SEGMENT_COUNT, 2)
    row[FAVORITE] = _draw(seed, key, FAVORITE, CATEGORY_COUNT, 5)
    row[HAS_INTENT] = _draw_fraction(seed, key, HAS_INTENT) < INTENT_SHARE
    had_intent = _draw_fraction(seed, key - 1, HAS_INTENT) < INTENT_SHARE
    row[RECENT_CLICKS] = _draw(seed, key, RECENT_CLICKS, 3, 2) + 5 * had_intent


@kernel
def fill_item(seed: int, item: int, row: NDArray[np.int32]) -> None:
    for index, size in enumerate(_ITEM_SIZES):
        row[ITEM_ATTRIBUTES + index] = _draw(seed, item, ITEM_ATTRIBUTES + index, size, 3)


@inline_kernel
def is_listed(seed: int, item: int) -> bool:
    return _draw_fraction(seed, item, _IS_LISTED) >= UNLISTED_SHARE


@kernel
def fill_vector(seed: int, item: int, category: int, vector: NDArray[np.float32]) -> bool:
    """Write the item's vector, which is near its category's. Return whether the table has it."""
    for half in range(VECTOR_LENGTH // 8):
        own = _draw_parameters(seed, 2 * item + half, _VECTOR)
        centroid = _draw_parameters(seed, 2 * category + half, _CENTROID)
        for index in range(8):
            value = 0.85 * get_parameter(own, index) + 0.5 * get_parameter(centroid, index)
            vector[8 * half + index] = value * _SPECTRUM[8 * half + index]
    return _draw_fraction(seed, item, _HAS_VECTOR) >= VECTORLESS_SHARE


@inline_kernel
def _draw_user(population: Population, index: int) -> tuple[int, int]:
    """Return the kind of visitor, and the user. An anonymous one is a random user in secret."""
    seed, count = population.seed, population.user_count
    fraction = _draw_fraction(seed, index, _KIND)
    if fraction < BOT_SHARE:
        return BOT, count - 1 - _draw(seed, index, USER, BOT_COUNT, 2)
    if fraction < BOT_SHARE + ANONYMOUS_SHARE:
        return ANONYMOUS, _draw(seed, index, USER, count - BOT_COUNT, 1)
    return MEMBER, _draw(seed, index, USER, count - BOT_COUNT, 3)


@inline_kernel
def _draw_item(population: Population, index: int, time: int) -> int:
    seed, count = population.seed, population.item_count
    if _draw_fraction(seed, index, _IS_NEW) >= NEW_ITEM_SHARE:
        return _draw(seed, index, ITEM, count // 2, 4)
    daily_count = count // 32
    return count // 2 + time // DAY_MS % 16 * daily_count + _draw(seed, index, ITEM, daily_count, 3)


@kernel
def sample_rows(
    population: Population, indices: NDArray[np.int64], times: NDArray[np.int64]
) -> NDArray[np.int32]:
    """Return the `COLUMN_COUNT` values of each impression."""
    seed = population.seed
    values = np.zeros((len(indices), COLUMN_COUNT), np.int32)
    for row_index, index in enumerate(indices):
        row, time = values[row_index], times[row_index]
        row[VISITOR_KIND], user = _draw_user(population, index)
        item = _draw_item(population, index, time)
        fill_features(seed, index, time, user, item, row)
        fill_item(seed, item, row)
        version = 0
        while (
            get_version_time(population, user, version + 1) <= time - 1000 * VERSION_DELAY_SECONDS
        ):
            version += 1
        fill_user(seed, user, version, row)
        # As in real logs, a feature describes the site, the placement, the browser or the request.
        keys: tuple[Any, ...] = (
            np.int64(row[SITE]),
            np.int64(row[PLACEMENT]),
            np.int64(user),
            np.int64(index),
        )
        for column, size in enumerate(_CONTEXT_SIZES):
            row[CONTEXTS + column] = _draw(seed, keys[column % 4], CONTEXTS + column, size, 4)
        for list_index, size in enumerate(_LIST_SIZES):
            key = keys[(2, 3, 0)[list_index]]
            length = _draw(seed, key, LIST_LENGTHS + list_index, MAX_LIST_LENGTH + 1, 1)
            row[LIST_LENGTHS + list_index] = length
            start = ELEMENTS + list_index * MAX_LIST_LENGTH
            for column in range(start, start + length):
                row[column] = _draw(seed, key, column, size, 4)
    return values


@inline_kernel
def _compute_further_logits(
    seed: int, row: NDArray[np.int32], vector: NDArray[np.float32]
) -> tuple[float, float]:
    """Return what the further columns add to both logits, without intent. Overwrites `vector`."""
    click = CLICK_OFFSET + BOT_EFFECT * (row[VISITOR_KIND] == BOT)
    conversion = 0.0
    for column in range(CONTEXTS, FAVORITE):
        parameters = _draw_parameters(seed, row[column], column)
        click += _DEVIATIONS[column] * get_parameter(parameters, 0)
        conversion += _DEVIATIONS[column] * get_parameter(parameters, 1)
    has_viewed = False
    for list_index in range(len(_LIST_SIZES)):
        start = ELEMENTS + list_index * MAX_LIST_LENGTH
        for element in row[start : start + row[LIST_LENGTHS + list_index]]:
            click += 0.04 * get_parameter(_draw_parameters(seed, element, start), 0)
            has_viewed |= list_index == 0 and element == row[CATEGORY]
    click += 0.3 * has_viewed + 0.6 * (row[FAVORITE] == row[CATEGORY])
    fill_vector(seed, row[ITEM], row[CATEGORY], vector)
    for half in range(VECTOR_LENGTH // 8):
        weights = _draw_parameters(seed, half, _TASTE)
        tastes = _draw_parameters(seed, 2 + 2 * row[SEGMENT] + half, _TASTE)
        for index in range(8):
            weight = 0.15 * get_parameter(weights, index) + 0.2 * get_parameter(tastes, index)
            click += weight * vector[8 * half + index]
            conversion += 0.5 * weight * vector[8 * half + index]
    return click, conversion


@kernel
def sample_outcomes(
    seed: int, indices: NDArray[np.int64], times: NDArray[np.int64], values: NDArray[np.int32]
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Like that of the streams. The probability of a click averages over the unknown intent."""
    probabilities = np.empty((2, len(indices)), np.float64)
    has_events = np.empty((2, len(indices)), np.bool_)
    parameters = np.empty(FEATURE_COUNT, np.uint64)
    vector = np.empty(VECTOR_LENGTH, np.float32)
    for row_index, index in enumerate(indices):
        row = values[row_index]
        logits = compute_logits(seed, row, times[row_index], parameters)
        further_logits = _compute_further_logits(seed, row, vector)
        logit = logits[0] + further_logits[0]
        casual = compute_probability(logit)
        intent = compute_probability(logit + INTENT_EFFECT * (row[VISITOR_KIND] == MEMBER))
        probabilities[0, row_index] = casual + INTENT_SHARE * (intent - casual)
        conversion = compute_probability(logits[1] + further_logits[1])
        probabilities[1, row_index] = conversion
        events = draw_events(seed, index, intent if row[HAS_INTENT] else casual, conversion)
        has_events[0, row_index], has_events[1, row_index] = events
    return probabilities, has_events


@kernel
def sample_items(
    seed: int, first_item: int, end_item: int
) -> tuple[NDArray[np.int32], NDArray[np.float32]]:
    """Return a row and a vector, which may be NaN, for each of these items in the catalogue."""
    items = [item for item in range(first_item, end_item) if is_listed(seed, item)]
    values = np.zeros((len(items), TRAITS), np.int32)
    vectors = np.empty((len(items), VECTOR_LENGTH), np.float32)
    for index, item in enumerate(items):
        fill_features(seed, 0, 0, 0, item, values[index])
        fill_item(seed, item, values[index])
        if not fill_vector(seed, item, values[index, CATEGORY], vectors[index]):
            vectors[index] = np.nan
    return values, vectors


@kernel
def sample_users(
    population: Population, first_user: int, end_user: int
) -> tuple[NDArray[np.int32], NDArray[np.int64]]:
    """Return a row and a time for each version of these users."""
    seed = population.seed
    count = 0
    for user in range(first_user, end_user):
        count += count_versions(seed, user)
    values = np.zeros((count, LIST_LENGTHS), np.int32)
    times = np.empty(count, np.int64)
    index = 0
    for user in range(first_user, end_user):
        for version in range(count_versions(seed, user)):
            fill_features(seed, 0, 0, user, 0, values[index])
            fill_user(seed, user, version, values[index])
            times[index] = get_version_time(population, user, version)
            index += 1
    return values, times
