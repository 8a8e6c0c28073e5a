"""The sequential learner, by default and tuned, against a grid of Vowpal Wabbit's settings.

    python -m benchmarks.quality.vowpal_wabbit [WORKLOAD...]

Vowpal Wabbit is told which fields interact in the true model, as three namespaces, except with
`-q ff`, where all fields interact.
"""

import argparse
import json
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from benchmarks.peers.vowpal_wabbit import train_and_predict
from benchmarks.quality.retained import list_sequential_settings
from benchmarks.quality.workloads import REPORT_WORKLOADS, WORKLOADS, generate_batches, train_model
from scatterfit.synthetic.distribution import build_distribution

HOLDOUT_ROW_COUNT = 400_000
CROSSES = "-q ua -q ap -q up"
OPTIONS = [
    *(f"-l {rate} {crosses}".strip() for crosses in (CROSSES, "") for rate in (0.03, 0.1, 0.3)),
    *(f"--ftrl --ftrl_alpha {rate} {CROSSES}" for rate in (0.01, 0.04)),
    *(f"-l {rate} --lrqfa uap4" for rate in (0.03, 0.1)),
    *(
        f"-l {rate} --power_t 0.25 --l2 {l2} --rank 4 {crosses}"
        for crosses in ("-q ff", CROSSES)
        for rate, l2 in ((0.1, 3e-5), (0.3, 3e-5), (0.1, 3e-4), (0.3, 3e-4), (0.6, 3e-4), (1, 3e-4))
    ),
]


def compare_learners(name, row_count, executor):
    workload = WORKLOADS[name]
    namespaces = "".join("uap"[group] for group in build_distribution(workload).groups)
    holdout = list(generate_batches(workload, range(HOLDOUT_ROW_COUNT), HOLDOUT_ROW_COUNT, True))
    labels = np.concatenate([batch.labels for batch in holdout])

    def measure_loss(options):
        rows = generate_batches(workload, range(row_count), row_count)
        names = "f" * workload.field_count if "-q ff" in options else namespaces
        probabilities, _ = train_and_predict(rows, holdout, f"-b 22 {options}", names)
        probabilities = np.nan_to_num(probabilities).clip(1e-9, 1 - 1e-9)
        return round(-np.log(np.where(labels, probabilities, 1 - probabilities)).mean(), 6)

    losses = executor.map(measure_loss, OPTIONS)
    train_once = partial(train_model, workload, row_count, holdout_count=HOLDOUT_ROW_COUNT)
    results = [train_once(**settings) for settings in list_sequential_settings(workload, row_count)]
    result = results[0]
    return {
        "workload": name,
        "base_rate": round(result.log_loss + result.improvement, 6),
        "scatterfit": round(result.log_loss, 6),
        "scatterfit_tuned": round(min(result.log_loss for result in results), 6),
        "vowpal_wabbit": sorted(zip(losses, OPTIONS, strict=True)),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(REPORT_WORKLOADS))
    parser.add_argument("--row-count", type=int, default=3_200_000)
    parser.add_argument("--process-count", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.process_count) as executor:
        for name in arguments.workloads:
            print(json.dumps(compare_learners(name, arguments.row_count, executor)), flush=True)
