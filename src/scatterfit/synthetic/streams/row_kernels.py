"""Kernels that sample an impression's features and its true probabilities from its index.

Users, items and pages each have a latent vector. The logits have an effect of every value, the
pairwise and three-way products of those vectors, and terms with absolute values and thresholds, so
a factorization machine cannot attain them.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import compute_probability, hash_key
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.synthetic.sampling import LANE_MASK, get_lane, sample_uniform
from scatterfit.synthetic.streams.workload import DAY_MS, HOUR_MS

FEATURE_NAMES = (
    "user_id", "country", "city_id", "os", "device_type", "age_group", "visit_count",
    "item_id", "campaign_id", "advertiser_id", "category_id", "brand_id", "price", "rating",
    "site_id", "placement_id", "page_type", "position", "hour", "weekday",
)  # fmt: skip
FEATURE_COUNT = len(FEATURE_NAMES)
USER, COUNTRY, CITY, OS, DEVICE, AGE, VISIT_COUNT = range(7)
ITEM, CAMPAIGN, ADVERTISER, CATEGORY, BRAND, PRICE, RATING = range(7, 14)
SITE, PLACEMENT, PAGE_TYPE, POSITION, HOUR, WEEKDAY = range(14, FEATURE_COUNT)
CLICK_DEVIATIONS = (
    0.4, 0.15, 0.1, 0.08, 0.1, 0.1, 0.0, 0.4, 0.2, 0.15, 0.2, 0.1, 0.0, 0.0,
    0.2, 0.15, 0.15, 0.0, 0.05, 0.05,
)  # fmt: skip
"""The standard deviation of the effect of each feature's values."""
CLICK_BIAS = -3.55
CONVERSION_BIAS = -2.5
LATENT_COUNT = 4
COUNTRY_COUNT = 40
OS_COUNT = 5
DEVICE_COUNT = 3
PAGE_TYPE_COUNT = 6
_EFFECT_SALT, _DRIFT_SALT, _CLICK_SALT, _CONVERSION_SALT, _ID_SALT = range(32, 192, 32)
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)


@kernel
def draw_value(seed: int, key: int, feature: int, count: int, exponent: int) -> int:
    """Return one of `count` values. With a higher `exponent`, the lowest are more frequent."""
    fraction = sample_uniform(np.uint64(key), (seed << 8) + feature)
    value = float(count)
    for _ in range(exponent):
        value *= fraction
    return int(value)


@kernel
def sample_features(
    seed: int, row_count: int, indices: NDArray[np.int64], times: NDArray[np.int64]
) -> NDArray[np.int32]:
    """Return one row of `FEATURE_NAMES` for each index. A price is in cents, a rating in tenths."""
    values = np.empty((len(indices), FEATURE_COUNT), np.int32)
    for row_index, index in enumerate(indices):
        user = draw_value(seed, index, USER, 1 + row_count // 50, 3)
        item = draw_value(seed, index, ITEM, 1 + row_count // 125, 4)
        fill_features(seed, index, times[row_index], user, item, values[row_index])
    return values


@kernel
def fill_features(
    seed: int, index: int, time: int, user: int, item: int, row: NDArray[np.int32]
) -> None:
    """Write the `FEATURE_NAMES` of the impression `index`, which has this user and this item."""
    row[USER] = user
    row[CITY] = draw_value(seed, user, CITY, 20_000, 4)
    row[COUNTRY] = draw_value(seed, int(row[CITY]), COUNTRY, COUNTRY_COUNT, 3)
    row[OS] = draw_value(seed, user, OS, OS_COUNT, 2)
    row[DEVICE] = draw_value(seed, user, DEVICE, DEVICE_COUNT, 2)
    row[AGE] = draw_value(seed, user, AGE, 8, 1)
    activity = 2 + draw_value(seed, -1 - user, VISIT_COUNT, 500, 4)
    row[VISIT_COUNT] = draw_value(seed, index, VISIT_COUNT, activity, 1)
    row[ITEM] = item
    campaign = row[CAMPAIGN] = draw_value(seed, item, CAMPAIGN, 50_000, 4)
    row[ADVERTISER] = draw_value(seed, campaign, ADVERTISER, 5000, 3)
    row[CATEGORY] = draw_value(seed, item, CATEGORY, 300, 3)
    row[BRAND] = draw_value(seed, item, BRAND, 30_000, 4)
    row[PRICE] = 99 + 100 * draw_value(seed, item, PRICE, 500, 3)
    row[RATING] = 50 - draw_value(seed, item, RATING, 41, 2)
    row[SITE] = draw_value(seed, index, SITE, 10_000, 6)
    row[PLACEMENT] = 8 * row[SITE] + draw_value(seed, index, PLACEMENT, 8, 2)
    row[PAGE_TYPE] = draw_value(seed, index, PAGE_TYPE, PAGE_TYPE_COUNT, 1)
    row[POSITION] = 1 + draw_value(seed, index, POSITION, 10, 2)
    row[HOUR] = time // HOUR_MS % 24
    row[WEEKDAY] = time // DAY_MS % 7


@inline_kernel
def get_parameter(parameters: np.uint64, index: int) -> float:
    """Return one of the 8 parameters of a value. The first `LATENT_COUNT` are its vector."""
    return get_lane((parameters >> np.uint64(8 * (index // 4))) & LANE_MASK, index % 4, 1)


@inline_kernel
def _mix_vectors(
    parameters: NDArray[np.uint64], index: int, first: int, second: int, third: int
) -> float:
    value = 0.75 * get_parameter(parameters[first], index)
    value += 0.5 * get_parameter(parameters[second], index)
    return value + 0.4 * get_parameter(parameters[third], index)


@kernel
def compute_logits(
    seed: int, row: NDArray[np.int32], time: int, parameters: NDArray[np.uint64]
) -> tuple[float, float]:
    """Return the logit of a click, and that of a conversion after it. Overwrites `parameters`."""
    click = CLICK_BIAS - 0.08 * row[POSITION] - 0.3 * row[VISIT_COUNT] / (20 + row[VISIT_COUNT])
    conversion = CONVERSION_BIAS + 0.02 * (row[RATING] - 37)
    for feature, deviation in enumerate(CLICK_DEVIATIONS):
        salt = np.uint64((seed << 8) + _EFFECT_SALT + feature)
        parameters[feature] = hash_key(np.uint64(row[feature]), salt)
        effect = get_parameter(parameters[feature], 4)
        click += deviation * effect
        conversion += deviation * (0.4 * effect + 0.6 * get_parameter(parameters[feature], 5))
    affinity = 0.0
    for index in range(LATENT_COUNT):
        user = _mix_vectors(parameters, index, AGE, COUNTRY, USER)
        item = _mix_vectors(parameters, index, CATEGORY, BRAND, ITEM)
        page = _mix_vectors(parameters, index, PAGE_TYPE, DEVICE, SITE)
        affinity += user * item
        click += 0.25 * user * item * page - 0.15 * (abs(item - page) - 1)
    budget = 0.5 + 0.2 * _mix_vectors(parameters, 6, COUNTRY, AGE, USER)
    excess_price = max(0.0, row[PRICE] / (row[PRICE] + 6000) - budget)
    click += 0.15 * affinity - (1.5 if row[RATING] < 40 else 0.3) * excess_price
    conversion += 0.25 * max(0.0, affinity) - 2 * excess_price
    return click + 0.15 * _interpolate_drift(seed, row[CAMPAIGN], time), conversion


@inline_kernel
def _interpolate_drift(seed: int, campaign: int, time: int) -> float:
    """A campaign has a new effect every week."""
    week, offset = divmod(time, 7 * DAY_MS)
    fraction = offset / (7 * DAY_MS)
    salt = np.uint64((seed << 8) + _DRIFT_SALT)
    before = get_parameter(hash_key(np.uint64(64 * campaign + week), salt), 0)
    after = get_parameter(hash_key(np.uint64(64 * campaign + week + 1), salt), 0)
    return before + (after - before) * fraction


@kernel
def sample_outcomes(
    seed: int, indices: NDArray[np.int64], times: NDArray[np.int64], values: NDArray[np.int32]
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return the probabilities of a click and of a conversion after it, and both outcomes."""
    probabilities = np.empty((2, len(indices)), np.float64)
    has_events = np.empty((2, len(indices)), np.bool_)
    parameters = np.empty(FEATURE_COUNT, np.uint64)
    for row, index in enumerate(indices):
        logits = compute_logits(seed, values[row], times[row], parameters)
        click = probabilities[0, row] = compute_probability(logits[0])
        conversion = probabilities[1, row] = compute_probability(logits[1])
        has_events[0, row], has_events[1, row] = draw_events(seed, index, click, conversion)
    return probabilities, has_events


@inline_kernel
def draw_events(seed: int, index: int, click: float, conversion: float) -> tuple[bool, bool]:
    """Return whether an impression with these probabilities has a click, and a conversion."""
    has_click = sample_uniform(np.uint64(index), (seed << 8) + _CLICK_SALT) < click
    converts = sample_uniform(np.uint64(index), (seed << 8) + _CONVERSION_SALT) < conversion
    return has_click, has_click and converts


@kernel
def format_ids(seed: int, keys: NDArray[np.int64]) -> NDArray[np.uint8]:
    """Return 32 random hexadecimal digits for each key."""
    digits = np.empty((len(keys), 32), np.uint8)
    for row, key in enumerate(keys):
        for half in range(2):
            bits = hash_key(np.uint64(key), np.uint64((seed << 8) + _ID_SALT + half))
            for digit in range(16):
                nibble = (bits >> np.uint64(4 * digit)) & np.uint64(15)
                digits[row, 16 * half + digit] = _HEX_DIGITS[nibble]
    return digits
