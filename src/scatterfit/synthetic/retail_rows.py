"""The impressions of the retail workload and their true click probabilities.

Every attribute of a user, product or campaign, and every term of the true model, is a hash of its
keys and the seed. So no table grows with the number of users, and any hour is generated alone.
"""

import datetime
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.decorators import kernel
from scatterfit.synthetic.retail_workload import RetailWorkload

Integers = NDArray[np.int64]
Reals = NDArray[np.float64]

FIRST_DAY = datetime.datetime(2026, 3, 2, tzinfo=datetime.UTC)
USER_COUNT = 5_000_000
PRODUCT_COUNT = 200_000
CAMPAIGN_COUNT = 2000
CATEGORY_COUNT = 60
TOKEN_COUNT = 30_000
BOT_FRACTION = 0.04
BIAS = -4.4
PAGE_TYPES = ("search", "product", "category", "home", "cart", "deals")
SYSTEMS = ("android", "ios", "windows", "macos", "linux")
DEVICE_TYPES = ("phone", "phone", "desktop", "desktop", "desktop")
"""The device type of each of `SYSTEMS`."""
COUNTRIES = ("US", "DE", "GB", "FR", "CA", "JP", "BR", "ES", "IT", "NL", "SE", "PL")


class Lists(NamedTuple):
    """A list column."""

    lengths: Integers
    values: Integers

    def repeat_rows(self, column: NDArray[Any]) -> NDArray[Any]:
        """Return the element of `column` that belongs to the row of each value."""
        return np.repeat(column, self.lengths)

    def sum_rows(self, terms: NDArray[Any]) -> NDArray[Any]:
        """Return the sum of `terms`, one per value, over each row."""
        rows = self.repeat_rows(np.arange(len(self.lengths)))
        return np.bincount(rows, terms, minlength=len(self.lengths))


@dataclass(frozen=True)
class Impressions:
    """One element per row. A string column is an index into its constant."""

    milliseconds: Integers
    """The time since `FIRST_DAY`."""
    user: Integers
    system: Integers
    country: Integers
    birth_year: Integers
    product: Integers
    category: Integers
    campaign: Integers
    price: Reals
    rating: Reals
    page_type: Integers
    position: Integers
    query_tokens: Lists
    viewed_products: Lists


def generate_retail_table(
    workload: RetailWorkload, hour_index: int, part_index: int, row_count: int
) -> pa.Table:
    """Return `row_count` impressions of the hour `hour_index` after `FIRST_DAY`, by time.

    Downsampling then removes rows. `true_probability` is the chance of a click by a person.
    """
    random = np.random.default_rng([workload.seed, hour_index, part_index])
    rows = _draw_impressions(workload.seed, hour_index, row_count, random)
    probabilities = 1 / (1 + np.exp(-_compute_logits(workload.seed, rows)))
    is_bot = random.random(row_count) < BOT_FRACTION
    is_clicked = random.random(row_count) < np.where(is_bot, 0.3, probabilities)
    conversion_rates = (
        0.3 * _hash_keys(workload.seed, "conversion", rows.category) / rows.price**0.25
    )
    is_converted = is_clicked & ~is_bot & (random.random(row_count) < conversion_rates)
    is_holdout = hour_index >= 24 * workload.day_count
    negative_rate = 1.0 if is_holdout else workload.negative_rate
    table = pa.table(
        _convert_columns(rows)
        | {
            "is_bot": is_bot,
            "clicked": is_clicked,
            "converted": is_converted,
            "weight": np.where(is_clicked, 1, 1 / negative_rate).astype(np.float32),
            "true_probability": probabilities.astype(np.float32),
        }
    )
    return table.filter(is_clicked | (random.random(row_count) < negative_rate))


def _draw_impressions(
    seed: int, hour_index: int, row_count: int, random: np.random.Generator
) -> Impressions:
    user = _rank_by_popularity(random.random(row_count), USER_COUNT)
    product = _rank_by_popularity(random.random(row_count), PRODUCT_COUNT)
    category = _rank_by_popularity(_hash_keys(seed, "category", product), CATEGORY_COUNT)
    page_type = _rank_by_popularity(random.random(row_count), len(PAGE_TYPES))
    token_counts = np.where(page_type == 0, random.integers(1, 6, row_count), 0)
    tokens = _rank_by_popularity(random.random(token_counts.sum()), TOKEN_COUNT)
    view_counts = np.minimum(random.geometric(0.17, row_count) - 1, 40)
    views = _rank_by_popularity(random.random(view_counts.sum()), PRODUCT_COUNT)
    is_retargeted = random.random(len(views)) < 0.02
    views = np.where(is_retargeted, np.repeat(product, view_counts), views)
    return Impressions(
        milliseconds=3_600_000 * hour_index + np.sort(random.integers(3_600_000, size=row_count)),
        user=user,
        system=_rank_by_popularity(_hash_keys(seed, "system", user), len(SYSTEMS)),
        country=_rank_by_popularity(_hash_keys(seed, "country", user), len(COUNTRIES)),
        birth_year=1950 + (58 * _hash_keys(seed, "birth year", user)).astype(np.int64),
        product=product,
        category=category,
        campaign=_rank_by_popularity(_hash_keys(seed, "campaign", product), CAMPAIGN_COUNT),
        price=np.round(3 * 100 ** _hash_keys(seed, "price", product), 2),
        rating=np.round(5 - 2 * _hash_keys(seed, "rating", product) ** 2, 1),
        page_type=page_type,
        position=1 + _rank_by_popularity(random.random(row_count), 20),
        query_tokens=Lists(token_counts, tokens),
        viewed_products=Lists(view_counts, views),
    )


def _compute_logits(seed: int, rows: Impressions) -> Reals:
    def draw_term(name: str, scale: float, density: float, *keys: Integers) -> Reals:
        """Return a term that is not 0 for the fraction `density` of the combinations of `keys`."""
        is_active = _hash_keys(seed, f"{name} is active", *keys) < density
        return is_active * scale * (2 * _hash_keys(seed, name, *keys) - 1)

    tokens = rows.query_tokens
    views = rows.viewed_products
    hours = rows.milliseconds // 3_600_000
    is_weekend = hours // 24 % 7 >= 5
    has_viewed = views.sum_rows(views.values == views.repeat_rows(rows.product)) > 0
    view_terms = views.sum_rows(draw_term("view", 0.8, 0.5, views.values))
    single_terms = (
        draw_term("user", 0.5, 1, rows.user)
        + draw_term("product", 0.5, 1, rows.product)
        + draw_term("campaign", 0.5, 1, rows.campaign)
        + draw_term("page", 0.4, 1, rows.page_type)
        + draw_term("hour", 0.15, 1, hours % 24)
        + tokens.sum_rows(draw_term("token", 0.7, 0.4, tokens.values))
        + view_terms / np.maximum(views.lengths, 1)
    )
    crossed_terms = (
        draw_term("page and category", 1.4, 0.3, rows.page_type, rows.category)
        + draw_term("campaign and country", 1.2, 0.15, rows.campaign, rows.country)
        + draw_term("third order", 1.4, 0.15, rows.system, rows.page_type, rows.category)
    )
    threshold_terms = (
        1.3 * has_viewed
        + 0.6 * (rows.position <= 2)
        + 0.45 * (rows.rating >= 4.5)
        + 0.35 * (rows.birth_year >= 1992)
        + 0.4 * (is_weekend & (rows.price < 20))
        - 0.5 * (rows.price > 100)
    )
    logits: Reals = BIAS + single_terms + crossed_terms + threshold_terms
    return logits


def _convert_columns(rows: Impressions) -> dict[str, Any]:
    def convert_lists(lists: Lists, values: pa.Array) -> pa.Array:
        offsets = np.concatenate(([0], np.cumsum(lists.lengths))).astype(np.int32)
        return pa.ListArray.from_arrays(offsets, values)

    def format_identifiers(prefix: str, numbers: Integers) -> pa.Array:
        return pc.binary_join_element_wise(prefix, pa.array(numbers).cast(pa.string()), "")

    times = rows.milliseconds + round(1000 * FIRST_DAY.timestamp())
    device = [pa.array(names).take(rows.system) for names in (SYSTEMS, DEVICE_TYPES)]
    tokens = format_identifiers("w", rows.query_tokens.values)
    views = pa.array(rows.viewed_products.values)
    return {
        "event_time": pa.array(times, pa.timestamp("ms", "UTC")),
        "user_id": format_identifiers("u", rows.user),
        "country": pa.array(COUNTRIES).take(rows.country),
        "birth_year": pa.array(rows.birth_year, pa.int16(), mask=rows.user % 5 == 4),
        "device": pa.StructArray.from_arrays(device, ["os", "type"]),
        "page_type": pa.array(PAGE_TYPES).take(rows.page_type),
        "position": pa.array(rows.position, pa.int16()),
        "query_tokens": convert_lists(rows.query_tokens, tokens),
        "viewed_product_ids": convert_lists(rows.viewed_products, views),
        "campaign_id": rows.campaign,
        "product_id": rows.product,
        "category_id": rows.category,
        "price": rows.price,
        "rating": rows.rating,
    }


def _rank_by_popularity(uniforms: Reals, count: int) -> Integers:
    """Map numbers in [0, 1) to ranks below `count`, of which rank r has a share near 1 / r."""
    ranks: Integers = np.exp(uniforms * np.log(count + 1)).astype(np.int64) - 1
    return np.minimum(ranks, count - 1)


def _hash_keys(seed: int, name: str, *keys: Integers) -> Reals:
    """Return a number in [0, 1) for each row of `keys`, independent for each `name` and `seed`."""
    states = np.full(len(keys[0]), xxhash.xxh3_64_intdigest(name.encode(), seed), np.uint64)
    for key in keys:
        _mix_keys(states, key.astype(np.uint64))
    return (states >> np.uint64(11)) * 2.0**-53


@kernel
def _mix_keys(states: NDArray[np.uint64], keys: NDArray[np.uint64]) -> None:
    for index in range(len(states)):
        states[index] = mix_bits(states[index] + keys[index])
