"""Training and holdout rows in time order, as tables with a `label` column."""

import io
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from scatterfit.synthetic.rows import generate_text
from scatterfit.synthetic.workload import Workload

HOLDOUT_ROW_COUNT = 200_000


class Source(NamedTuple):
    train: pa.Table
    holdout: pa.Table
    numeric: list[str]
    categorical: list[str]
    campaigns: np.ndarray
    """The sort key of each training row in the layouts that sort by campaign."""
    probabilities: np.ndarray | None = None
    """The true ones of the training rows and then the holdout, if they are known."""


def generate_crosses(seed, row_count, click_rate, drift, has_campaign_column):
    """Return logs whose truth is linear weights plus sparse crosses, with unequal campaigns.

    With `drift`, that fraction of the weights moves to new values, and each ad is replaced once.
    """
    generator = np.random.default_rng(seed)
    count = row_count + HOLDOUT_ROW_COUNT
    times = np.minimum(np.arange(count) / row_count, 1)

    def draw_values(value_count, exponent):
        weights = 1 / np.arange(1, value_count + 1) ** exponent
        return generator.choice(value_count, count, p=weights / weights.sum())

    def draw_effect(values, deviation):
        first, last = generator.normal(0, deviation, (2, values.max() + 1))[:, values]
        angles = drift * times * np.pi / 2
        return np.cos(angles) * first + np.sin(angles) * last

    campaigns = generator.permutation(200)[draw_values(200, 1.0)]
    ads = campaigns * 6 + draw_values(6, 1.0)
    ads = 2 * ads + (drift * times > generator.random(1200)[ads])
    columns = {"campaign": campaigns, "ad": ads}
    for index, value_count in enumerate([4, 7, 12, 30, 100, 400, 2000, 20_000]):
        columns[f"context_{index}"] = draw_values(value_count, 0.9)
    logits = sum(draw_effect(values, 0.35) for values in columns.values())
    for first, second in [("campaign", "context_0"), ("context_1", "context_3")]:
        logits += draw_effect(columns[first] * 30 + columns[second], 0.4)
    bias = 0.0
    for _ in range(20):
        probabilities = 1 / (1 + np.exp(-logits - bias))
        bias += np.log(click_rate / probabilities.mean())
    labels = (generator.random(count) < probabilities).astype(np.int8)
    if not has_campaign_column:
        del columns["campaign"]
    table = pa.table({"label": labels, **columns})
    return Source(
        table[:row_count],
        table[row_count:],
        [],
        list(columns),
        campaigns[:row_count],
        probabilities,
    )


def generate_factorized(seed, row_count, click_rate, drift, row_order="time"):
    """Return logs of `scatterfit generate`. With `row_order = "campaign"`, they come shuffled."""
    workload = Workload(seed=seed, click_rate=click_rate, drift=drift, row_order=row_order)
    train = parse_criteo(generate_text(workload, 0, row_count, row_count))
    holdout = parse_criteo(generate_text(workload, 0, HOLDOUT_ROW_COUNT, HOLDOUT_ROW_COUNT, True))
    ranks = np.arange(row_count)
    if row_order == "campaign":
        ranks = np.random.default_rng(seed).permutation(row_count)
    names = train.column_names
    return Source(train.take(ranks), holdout, names[1:14], names[14:], ranks)


def load_real(train_path, holdout_path, key):
    """Return a Parquet or Criteo pair in random order. The column `key` acts as the campaign."""
    if train_path.endswith(".parquet"):
        train = pq.read_table(train_path)
        holdout = pq.read_table(holdout_path)
    else:
        train = parse_criteo(pa.input_stream(train_path).read())
        holdout = parse_criteo(pa.input_stream(holdout_path).read())
    train = train.take(np.random.default_rng(0).permutation(len(train)))
    numeric = [name for name in train.column_names if name[0] == "I"]
    categorical = [name for name in train.column_names if name not in ("label", *numeric)]
    keys = np.unique(np.array(train[key].to_pylist(), str), return_inverse=True)[1]
    return Source(train, holdout, numeric, categorical, keys)


def parse_criteo(text):
    categorical = [f"C{index + 1}" for index in range(26)]
    names = ["label", *(f"I{index + 1}" for index in range(13)), *categorical]
    return pyarrow.csv.read_csv(
        io.BytesIO(text),
        pyarrow.csv.ReadOptions(column_names=names),
        pyarrow.csv.ParseOptions(delimiter="\t"),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(categorical, pa.string())),
    )
