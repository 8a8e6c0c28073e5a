"""Measures what `data.vectors` gains on items that training has not seen.

    python -m benchmarks.vector_gain --types fm deepfm --shard-counts 1 16

An item's vector has a linear effect, and interacts with the user's segment and the user's vector.
Each cell is the log loss above that of the true probabilities, in millinats. The retained share is
the gain of the most shards over ids only, divided by that of the fewest. See journal/vectors.md.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit

ENTITY_COUNT = 100_000
SEGMENT_COUNT = 30
CONTEXT_SIZES = (3, 10, 24, 50, 200, 1000)
TEST_ROW_COUNT = 200_000
MISSING_SHARE = 0.05
VECTOR_NAMES = ("item_vector", "user_vector")


class ClickTruth:
    """The variance of the vectors' principal component `k` is proportional to `k ** -decay`."""

    def __init__(self, seed, length, decay):
        self._random = random = np.random.default_rng(seed)
        rotation = np.linalg.qr(random.standard_normal((length, length)))[0]
        spectrum = np.arange(1, length + 1) ** (-decay / 2)

        def draw_vectors(count):
            return (random.standard_normal((count, length)) * spectrum @ rotation).astype("f4")

        self._items = draw_vectors(2 * ENTITY_COUNT)
        self._items[random.random(len(self._items)) < MISSING_SHARE] = np.nan
        self._users = draw_vectors(ENTITY_COUNT)
        self._segments = random.integers(SEGMENT_COUNT, size=ENTITY_COUNT)
        self._preferences = draw_vectors(SEGMENT_COUNT)
        self._weights = random.standard_normal(length)
        self._item_effects = 0.3 * random.standard_normal(2 * ENTITY_COUNT)
        self._context_effects = [0.15 * random.standard_normal(size) for size in CONTEXT_SIZES]
        self._scales = None

    def draw_rows(self, row_count, first_item, has_dimension_columns):
        """Return rows with items from `first_item` on, and their true probabilities."""
        random = self._random
        users = (ENTITY_COUNT * random.random(row_count) ** 3).astype(np.int32)
        items = first_item + (ENTITY_COUNT * random.random(row_count) ** 3).astype(np.int32)
        vectors = np.nan_to_num(self._items[items])
        effects = np.stack(
            [
                vectors @ self._weights,
                np.einsum("ij,ij->i", vectors, self._preferences[self._segments[users]]),
                np.einsum("ij,ij->i", vectors, self._users[users]),
            ]
        )
        if self._scales is None:
            self._scales = np.array([0.4, 0.4, 0.5]) / effects.std(axis=1)
        logits = self._scales @ effects + self._item_effects[items] - 3.0
        logits -= 0.5 * np.isnan(self._items[items, 0])
        columns = {"user": users, "item": items, "segment": self._segments[users]}
        for index, context_effects in enumerate(self._context_effects):
            columns[f"context{index}"] = random.integers(len(context_effects), size=row_count)
            logits += context_effects[columns[f"context{index}"]]
        for name, matrix in zip(
            VECTOR_NAMES, (self._items[items], self._users[users]), strict=True
        ):
            matrix = 0.2 * matrix + 1  # Neither centered nor scaled.
            columns[name] = pa.FixedSizeListArray.from_arrays(matrix.ravel(), matrix.shape[1])
            if has_dimension_columns:
                columns |= {f"{name}{index}": column for index, column in enumerate(matrix.T)}
        probabilities = 1 / (1 + np.exp(-logits))
        return pa.table(
            columns | {"label": random.random(row_count) < probabilities}
        ), probabilities


def list_encodings(length):
    """Return the keys of `[data]` that each way to use the vectors adds."""
    dimension_names = [f"{name}{index}" for name in VECTOR_NAMES for index in range(length)]
    return {"ids": {}, "bins": {"numeric": dimension_names}, "vectors": {"vectors": VECTOR_NAMES}}


def compute_excess_loss(predictions, probabilities):
    def compute_loss(values):
        return -np.mean(probabilities * np.log(values) + (1 - probabilities) * np.log1p(-values))

    return 1000 * (compute_loss(predictions) - compute_loss(probabilities))


def train_and_score(directory, data, model_type, shard_count, test_rows):
    contexts = [f"context{index}" for index in range(len(CONTEXT_SIZES))]
    features = {"categorical": ["user", "item", "segment", *contexts]}
    job = {
        "data": {"train": str(directory / "train.parquet")} | features | data,
        "model": {"type": model_type},
        "training": {"shard_count": shard_count, "tune": False},
    }
    scatterfit.train_reference(job, directory / "model")
    return scatterfit.load_model(directory / "model").predict(test_rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--length", type=int, default=16)
    parser.add_argument("--decays", type=float, nargs="+", default=[1, 0])
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--types", nargs="+", default=["fm", "deepfm"])
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--encodings", nargs="+", default=["ids", "bins", "vectors"])
    arguments = parser.parse_args()
    encodings = list_encodings(arguments.length)
    has_bins = "bins" in arguments.encodings
    for decay in arguments.decays:
        for seed in arguments.seeds:
            truth = ClickTruth(seed, arguments.length, decay)
            with tempfile.TemporaryDirectory() as name:
                directory = Path(name)
                train_rows, _ = truth.draw_rows(arguments.row_count, 0, has_bins)
                pq.write_table(train_rows, directory / "train.parquet", row_group_size=20_000)
                del train_rows
                test_rows, probabilities = truth.draw_rows(TEST_ROW_COUNT, ENTITY_COUNT, has_bins)
                for model_type in arguments.types:
                    losses = {
                        encoding: [
                            compute_excess_loss(
                                train_and_score(
                                    directory, encodings[encoding], model_type, count, test_rows
                                ),
                                probabilities,
                            )
                            for count in arguments.shard_counts
                        ]
                        for encoding in arguments.encodings
                    }
                    print(f"{decay=} {seed=} {model_type}: {format_losses(losses)}", flush=True)


def format_losses(losses):
    cells = [f"{name} {' '.join(f'{loss:.2f}' for loss in row)}" for name, row in losses.items()]
    if "ids" in losses and "vectors" in losses:
        gains = np.subtract(losses["ids"], losses["vectors"])
        cells.append(f"retained {gains[-1] / gains[0]:.1%}")
    return "; ".join(cells)


if __name__ == "__main__":
    main()
