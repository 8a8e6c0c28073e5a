"""The quality of logs with counts or with heavy-tailed weights, as Markdown rows.

    python -m benchmarks.quality.weights counts [--seeds 3] [--shards 8] [--type dcn]
    python -m benchmarks.quality.weights tails [--seeds 8]

`counts` prints the gain over a constant as a fraction of that of the single rows, with one epoch
and with the default. `tails` prints the mean prediction over the true rate, or the refusal.
All losses use the true probabilities of new rows.
"""

import argparse
import logging
import tempfile

import numpy as np
import pandas as pd

import scatterfit

GENERATORS = {
    "skewed": ([300, 50, 4], 1.5, 0.6, 0, 1_000_000),
    "uniform": ([100, 20], 0, 0.4, 0, 400_000),
    "interaction": ([100, 20], 0, 0.4, 1, 400_000),
    "weak signal": ([1000, 10], 0.5, 0.1, 0, 300_000),
    "long tail": ([20_000, 500, 30, 4], 1.1, 0.4, 0.3, 600_000),
    "many groups": ([50_000, 500, 30, 4], 1.1, 0.4, 0.3, 4_000_000),
    "few groups": ([6, 3], 1, 0.6, 0, 200_000),
    "one large group": ([300, 50], 2.5, 0.6, 0, 500_000),
}
"""The values of each field, their Zipf exponent, the deviations of the effects of a field and of
the first pair of fields, and the number of impressions."""
TAILS = {
    "lognormal(1)": lambda random, count: random.lognormal(0, 1, count),
    "1, 10, 100": lambda random, count: random.choice([1, 10, 100], count, p=[0.9, 0.09, 0.01]),
    "lognormal(2)": lambda random, count: random.lognormal(0, 2, count),
    "lognormal(3)": lambda random, count: random.lognormal(0, 3, count),
    "Pareto(1.5)": lambda random, count: 1 + random.pareto(1.5, count),
    "Pareto(1)": lambda random, count: 1 + random.pareto(1, count),
}
NEW_ROW_COUNT = 100_000


def generate_rows(seed, value_counts, exponent, deviation, pair_deviation, row_count):
    """Return impressions, new rows and the probabilities of those."""
    random = np.random.default_rng(seed)
    rows = pd.DataFrame()
    logits = -3
    for index, count in enumerate(value_counts):
        shares = np.arange(1, count + 1) ** -float(exponent)
        values = random.choice(count, row_count + NEW_ROW_COUNT, p=shares / shares.sum())
        rows[f"field_{index}"] = values
        logits += random.normal(0, deviation, count)[values]
    logits += random.normal(0, pair_deviation, value_counts[:2])[rows.field_0, rows.field_1]
    rates = 1 / (1 + np.exp(-logits))
    rows["label"] = random.random(len(rows)) < rates
    return rows[:row_count], rows[row_count:], rates[row_count:]


def predict_rows(train, new_rows, arguments, training=None, **data):
    """Return None if the job is refused."""
    job = {
        "data": {"train": train, "categorical": list(new_rows.columns[:-1]), **data},
        "model": {"type": arguments.type},
        "training": {"shard_count": arguments.shards, **(training or {})},
    }
    with tempfile.TemporaryDirectory() as directory:
        try:
            scatterfit.train_reference(job, directory)
        except scatterfit.errors.InvalidInputError:
            return None
        return scatterfit.load_model(directory).predict(new_rows)


def compute_gain(predictions, rates):
    def compute_loss(values):
        return -np.mean(rates * np.log(values) + (1 - rates) * np.log1p(-values))

    return np.nan if predictions is None else compute_loss(rates.mean()) - compute_loss(predictions)


def compare_counts(name, seed, arguments):
    rows, new_rows, rates = generate_rows(seed, *GENERATORS[name])
    counts = rows.value_counts().reset_index().sample(frac=1, random_state=seed)
    keys = {"weight": "count", "weight_kind": "count"}
    expected = compute_gain(predict_rows(rows, new_rows, arguments), rates)
    gains = (
        compute_gain(predict_rows(counts, new_rows, arguments, training, **keys), rates)
        for training in ({"epoch_count": 1}, {})
    )
    return " to ".join(f"{gain / expected:.0%}" for gain in gains)


def measure_tail(name, row_count, seed, arguments):
    rows, new_rows, rates = generate_rows(seed, [300, 50, 4], 1, 0.6, 0, row_count)
    rows = rows.assign(weight=TAILS[name](np.random.default_rng([seed, 1]), row_count))
    predictions = predict_rows(rows, new_rows, arguments, {"tune": False}, weight="weight")
    return "refused" if predictions is None else f"{predictions.mean() / rates.mean():.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=["counts", "tails"])
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--type", default="fm")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    measure, cases = compare_counts, [(name,) for name in GENERATORS]
    if arguments.subject == "tails":
        measure, cases = measure_tail, [(name, n) for name in TAILS for n in (40_000, 1_000_000)]
    for case in cases:
        cells = [measure(*case, seed, arguments) for seed in range(arguments.seeds)]
        print("|", " | ".join(map(str, [*case, *cells])), "|", flush=True)


if __name__ == "__main__":
    main()
