"""`data.holdout_fraction` holds out the same rows, however tasks divide and mix the input."""

import gzip
from itertools import product

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from pyarrow import csv, parquet

from scatterfit.config.data import DataConfig
from scatterfit.config.model import TrainingConfig, resolve_training
from scatterfit.core.rows import RowOptions
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.data.holdout.set_aside import RowSplitter
from scatterfit.data.holdout.split import choose_holdout_key
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import RowOrder
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage

ROW_COUNT = 20_000
CONFIG = DataConfig(train=(), categorical=("user",), holdout_fraction=0.2)


def create_dataset(directory, file_format, user_count):
    """The label of a row is its index."""
    users = np.random.default_rng(0).integers(0, user_count, ROW_COUNT)
    table = pa.table({"label": np.arange(ROW_COUNT), "user": users})
    for name, rows in (("a", table[:7000]), ("b", table[7000:])):
        path = directory / name
        (parquet.write_table if file_format == "parquet" else csv.write_csv)(rows, path)
        if file_format == "gzip":
            path.write_bytes(gzip.compress(path.read_bytes()))
    files = list_local_files(str(directory))
    dataset, rows = inspect_files(files, CONFIG, LocalStorage(), RowOptions(has_real_labels=True))
    features = dataset.config.features
    features = replace(features, holdout_key=choose_holdout_key(features, [rows], None))
    return replace(dataset, config=replace(dataset.config, features=features))


def list_trained_rows(dataset, shard_count, round_count):
    training = resolve_training(TrainingConfig(shard_count=shard_count), round_count=round_count)
    reader = RowReader(dataset, shard_count, LocalStorage())
    plan = plan_set_aside(dataset.config, training, dataset.summary, 8, False)
    indices = []
    for round_index, shard_index in product(range(1, round_count + 1), range(shard_count)):
        batches = reader.read_round(training, round_index, shard_index, reads_ahead=shard_index % 2)
        for batch in RowSplitter(plan, dataset.config, shard_index, ()).split_batches(batches):
            indices += batch.labels.tolist()
    return sorted(indices)


@pytest.mark.parametrize("user_count", [3, 5000])
@pytest.mark.parametrize("is_small", [False, True])
@pytest.mark.parametrize("file_format", ["csv", "gzip", "parquet"])
def test_rounds_shards_and_order_move_no_row(
    tmp_path, monkeypatch, file_format, is_small, user_count
):
    monkeypatch.setattr("scatterfit.data.holdout.split_cursor.SPLIT_BLOCK_SIZE", 10_000)
    monkeypatch.setattr("scatterfit.data.order.plan.MIN_BLOCK_COUNT", 32)
    dataset = create_dataset(tmp_path, file_format, user_count)
    dataset = replace(dataset, is_exact=is_small, is_resident=is_small)
    expected = list_trained_rows(dataset, 1, 1)
    assert len(set(expected)) == len(expected) == pytest.approx(0.8 * ROW_COUNT, rel=0.02)
    assert list_trained_rows(dataset, 1, 5) == expected
    assert list_trained_rows(dataset, 3, 4) == expected
    shuffled = replace(dataset, order=RowOrder(shuffles_blocks=True, seed=1))
    assert list_trained_rows(shuffled, 2, 3) == expected
