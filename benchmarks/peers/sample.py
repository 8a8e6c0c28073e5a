"""The rows that every learner trains on, and the measure that all share."""

import argparse
import json
from collections.abc import Iterator

import numpy as np

from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.formats.delimited.criteo import parse_lines
from scatterfit.synthetic.logs import Workload, compute_true_probabilities, generate_text

WORKLOAD = Workload(seed=20270107)
COLUMNS = Columns(WORKLOAD.field_count, WORKLOAD.numeric_field_count)
TOTAL_ROW_COUNT = 1_650_000_000
BATCH_ROW_COUNT = 32_000
HOLDOUT_ROWS = range(2_000_000)
VALIDATION_ROWS = range(2_000_000, 2_500_000)
"""Further rows of the holdout stream. Settings are chosen on these."""


def create_parser(description: str) -> argparse.ArgumentParser:
    """Return a parser whose `evaluation_rows` are the holdout, or the validation rows."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument(
        "--validation",
        dest="evaluation_rows",
        action="store_const",
        const=VALIDATION_ROWS,
        default=HOLDOUT_ROWS,
        help="evaluate on the validation rows instead of the holdout",
    )
    return parser


def iterate_texts(rows: range, is_holdout: bool = False) -> Iterator[memoryview]:
    for start in rows[::BATCH_ROW_COUNT]:
        row_count = min(BATCH_ROW_COUNT, rows.stop - start)
        yield generate_text(WORKLOAD, start, row_count, TOTAL_ROW_COUNT, is_holdout)


def iterate_batches(rows: range, is_holdout: bool = False) -> Iterator[RowBatch]:
    return (parse_lines(text, COLUMNS) for text in iterate_texts(rows, is_holdout))


def compute_log_loss(probabilities: np.ndarray, evaluation_rows: range) -> float:
    """Return the log loss of one probability per row of `evaluation_rows`."""
    labels = np.concatenate([batch.labels for batch in iterate_batches(evaluation_rows, True)])
    probabilities = np.clip(np.asarray(probabilities, np.float64), 1e-7, 1 - 1e-7)
    assert probabilities.shape == labels.shape
    return float(-np.log(np.where(labels == 1, probabilities, 1 - probabilities)).mean())


def print_result(learner: str, arguments: argparse.Namespace, log_loss: float, **figures) -> None:
    """Print one line of JSON with the settings in `arguments` and the measured figures."""
    settings = vars(arguments) | {"evaluation_rows": len(arguments.evaluation_rows)}
    rounded = {name: round(value, 2) for name, value in figures.items()}
    result = {"learner": learner, **settings, "log_loss": round(log_loss, 6), **rounded}
    print(json.dumps(result), flush=True)


if __name__ == "__main__":
    count = len(HOLDOUT_ROWS)
    print("base rate", compute_log_loss(np.full(count, WORKLOAD.click_rate), HOLDOUT_ROWS))
    truth = compute_true_probabilities(WORKLOAD, 0, count, TOTAL_ROW_COUNT, is_holdout=True)
    print("true probabilities", compute_log_loss(truth, HOLDOUT_ROWS))
