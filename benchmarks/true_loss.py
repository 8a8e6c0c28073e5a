"""Compares exports of the fortnight job by the generator's true probabilities on the holdout day.

    python -m benchmarks.true_loss --seed 7 --row-count 5000000000 BASELINE_EXPORT EXPORT...

It prints each head's improvement over a constant as a share of the first export's, and the same
for the worst segment with 1% of the head's positives.
"""

import argparse
import json

import numpy as np

import scatterfit
from scatterfit.synthetic.streams.deliveries import is_in_window
from scatterfit.synthetic.streams.tables import generate_labelled_table, list_holdout_indices
from scatterfit.synthetic.streams.workload import StreamWorkload

SEGMENT_NAMES = ("country", "os", "device_type", "age_group", "page_type", "position", "site_id")
MIN_SEGMENT_SHARE = 0.01


def compute_losses(truth, predictions):
    return -(truth * np.log(predictions) + (1 - truth) * np.log1p(-predictions))


def compare_head(table, truth, weights, baseline, candidate):
    """`weights` is the probability that a row counts for the head."""

    def compare_rows(rows):
        def compute_mean(values):
            return np.average(values[rows], weights=weights[rows])

        rate = compute_mean(truth)
        constant_loss = compute_losses(rate, rate)
        old_loss, new_loss = (compute_mean(compute_losses(truth, p)) for p in (baseline, candidate))
        return {
            "loss": new_loss,
            "retained": (constant_loss - new_loss) / (constant_loss - old_loss),
            "calibration": compute_mean(candidate) / rate,
            "calibration_change": abs(compute_mean(candidate) / rate - 1)
            - abs(compute_mean(baseline) / rate - 1),
        }

    segments = []
    for name in SEGMENT_NAMES:
        column = table[name].combine_chunks().cast("string")
        codes = column.dictionary_encode(null_encoding="encode").indices.to_numpy()
        shares = np.bincount(codes, truth * weights) / (truth @ weights)
        segments += (compare_rows(codes == i) for i in np.flatnonzero(shares >= MIN_SEGMENT_SHARE))
    return compare_rows(slice(None)) | {
        "worst_segment_retained": min(segment["retained"] for segment in segments),
        "worst_segment_calibration_change": max(s["calibration_change"] for s in segments),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("exports", nargs="+")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--row-count", type=int, required=True)
    parser.add_argument("--holdout-row-count", type=int, default=2_000_000)
    arguments = parser.parse_args()
    workload = StreamWorkload(row_count=arguments.row_count, seed=arguments.seed)
    indices = list_holdout_indices(workload, arguments.holdout_row_count)
    table = generate_labelled_table(workload, indices)
    # An event outside its window labels no row, and its delay is independent of the features.
    clicks, conversions = (
        table[f"{name}_probability"].to_numpy() * is_in_window(workload, f"{name}s", indices).mean()
        for name in ("click", "conversion")
    )
    heads = {"clicked": (clicks, np.ones(len(table))), "converted": (conversions, clicks)}
    models = {path: scatterfit.load_model(path) for path in arguments.exports}
    for label, (truth, weights) in heads.items():
        predictions = {path: model.predict(table, label=label) for path, model in models.items()}
        baseline = predictions[arguments.exports[0]]
        for path, candidate in predictions.items():
            figures = compare_head(table, truth, weights, baseline, candidate)
            rounded = {name: round(float(value), 6) for name, value in figures.items()}
            print(json.dumps({"export": path, "label": label} | rounded))


if __name__ == "__main__":
    main()
