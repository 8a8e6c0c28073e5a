"""The rows that negative sampling keeps, and its counts, against a NumPy implementation."""

import gzip
import json
from itertools import product

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import TrainingConfig, resolve_training
from scatterfit.core.statistics import HEAD_SCALE, Statistics, sum_statistics
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.labels.flags import select_head
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import FILE_ORDER, RowOrder
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage

ROW_COUNT = 12_000
FILE_BOUNDS = [(0, 5000), (5000, ROW_COUNT)]
RATE = 0.25
SEED = 7
CONFIG = DataConfig(train=(), label="clicked", categorical=("item", "site"))


def generate_columns():
    """Each row has its own `item`, which identifies it."""
    random = np.random.default_rng(0)
    return {
        "item": np.arange(ROW_COUNT),
        "site": random.integers(0, 9, ROW_COUNT),
        "weight": random.choice([0.5, 1, 2], ROW_COUNT),
        "clicked": (random.random(ROW_COUNT) < 0.1).astype(int),
        "saved": (random.random(ROW_COUNT) < 0.3).astype(int),
    }


def write_files(columns, directory, file_format):
    """Return the position of each row in its file."""
    positions = []
    for file_index, (start, end) in enumerate(FILE_BOUNDS):
        table = pa.table(columns)[start:end]
        path = directory / f"part-{file_index}"
        if file_format == "parquet":
            pq.write_table(table, path, row_group_size=3000)
            positions.append(np.arange(end - start))
            continue
        header = "" if file_format == "jsonl" else ",".join(columns) + "\n"
        lines = [
            (json.dumps(row) if file_format == "jsonl" else ",".join(map(str, row.values()))) + "\n"
            for row in table.to_pylist()
        ]
        text = (header + "".join(lines)).encode()
        path.write_bytes(gzip.compress(text) if file_format == "gzip" else text)
        positions.append(np.cumsum([len(header), *map(len, lines)])[:-1])
    return positions


def mix_bits(values):
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> np.uint64(31)


def compute_draws(file_positions, epoch_index=0):
    offsets = [index * 0x278DDE6E5FD29F05 % 2**62 for index in range(len(file_positions))]
    positions = np.concatenate([p + o for p, o in zip(file_positions, offsets, strict=True)])
    increment = np.uint64(0x9E3779B97F4A7C15)
    key = mix_bits(
        np.array([SEED << 32 | epoch_index], np.uint64) * increment + np.uint64(0xC2B2AE3D27D4EB4F)
    )
    return (mix_bits(positions.astype(np.uint64) * increment + key) >> np.uint64(32)) / 2**32


def create_dataset(directory, config, is_resident=False):
    dataset, _ = inspect_files(list_local_files(str(directory)), config, LocalStorage())
    return replace(dataset, is_resident=is_resident, order=FILE_ORDER)


def read_tasks(dataset, shard_count=1, round_count=1, epoch_count=1):
    """Return the rows of each task."""
    training = TrainingConfig(seed=SEED, negative_sampling_rate=RATE, epoch_count=epoch_count)
    training = resolve_training(training, shard_count=shard_count, round_count=round_count)
    reader = TrainingReader(dataset, training, None, LocalStorage())
    tasks = product(range(1, round_count + 1), range(shard_count))
    return [concatenate_batches(list(reader.read_round(*task))) for task in tasks]


def read_all_rows(dataset):
    reader = RowReader(replace(dataset, order=FILE_ORDER), 1, LocalStorage())
    training = resolve_training(TrainingConfig(), shard_count=1, round_count=1)
    return concatenate_batches(list(reader.read_round(training, 1, 0)))


def sum_unsampled(rows):
    return sum_statistics(item for item in rows.observations if isinstance(item, Statistics))


@pytest.mark.parametrize("file_format", ["parquet", "csv", "gzip", "jsonl"])
def test_tasks_and_order_do_not_change_the_kept_rows(tmp_path, file_format, monkeypatch):
    monkeypatch.setattr("scatterfit.data.order.plan.MIN_BLOCK_COUNT", 32)
    columns = generate_columns()
    draws = compute_draws(write_files(columns, tmp_path, file_format))
    is_kept = (columns["clicked"] == 1) | (draws < RATE)
    dataset = create_dataset(tmp_path, CONFIG)
    expected = read_all_rows(dataset).hashes[is_kept]
    (rows,) = read_tasks(dataset)
    assert np.array_equal(rows.hashes, expected)
    assert np.array_equal(rows.row_indices[:, 0], np.flatnonzero(is_kept))
    assert (rows.negative_rates == RATE).all()
    mixed_orders = RowOrder(shuffles_blocks=True, seed=1), RowOrder(file_groups=(0, 1))
    for order in (FILE_ORDER, *mixed_orders, RowOrder(file_groups=(0, 1), file_labels=(0, 1))):
        tasks = read_tasks(replace(dataset, order=order), 3, 4)
        assert all((np.diff(task.row_indices[:, 0].astype(int)) > 0).all() for task in tasks)
        rows = concatenate_batches(tasks)
        assert sorted(rows.hashes.tolist()) == sorted(expected.tolist())
        dropped_count = np.count_nonzero(~is_kept)
        assert sum_unsampled(rows) == Statistics(dropped_count, untrained_row_count=dropped_count)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_resident_input_draws_by_row_index_and_anew_in_each_epoch(tmp_path, file_format):
    columns = generate_columns()
    write_files(columns, tmp_path, file_format)
    dataset = create_dataset(tmp_path, CONFIG, is_resident=True)
    for epoch_index, rows in enumerate(read_tasks(dataset, round_count=2, epoch_count=2)):
        draws = compute_draws([np.arange(ROW_COUNT)], epoch_index)
        is_kept = (columns["clicked"] == 1) | (draws < RATE)
        assert np.array_equal(rows.hashes, read_all_rows(dataset).hashes[is_kept])


@pytest.mark.parametrize("is_conditional", [False, True])
@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
def test_each_head_has_its_own_positives_and_negatives(tmp_path, file_format, is_conditional):
    columns = generate_columns()
    draws = compute_draws(write_files(columns, tmp_path, file_format))
    config = replace(
        CONFIG,
        label=("clicked", "saved"),
        conditional_labels={"saved": "clicked"} if is_conditional else {},
        weight="weight",
        filter="site <> 3",
    )
    dataset = create_dataset(tmp_path, config)
    summary = replace(dataset.summary, conditional_label_indices=(1,) * is_conditional)
    dataset = replace(dataset, summary=summary)
    is_selected = columns["site"] != 3
    hashes = read_all_rows(dataset).hashes
    (rows,) = read_tasks(dataset)
    is_clicked, is_saved = (columns[name][is_selected] == 1 for name in ("clicked", "saved"))
    is_drawn = draws[is_selected] < RATE
    weights = columns["weight"][is_selected] / dataset.summary.unit_weight
    heads = [(np.ones_like(is_clicked), is_clicked | is_drawn, RATE)]
    heads.append(
        (is_clicked, is_clicked, 1) if is_conditional else (heads[0][0], is_saved | is_drawn, RATE)
    )
    totals = sum_unsampled(rows)
    for label_index, (is_used, is_trained, rate) in enumerate(heads):
        head = select_head(rows, label_index)
        assert np.array_equal(head.hashes, hashes[is_trained])
        assert np.array_equal(head.row_indices[:, 0], np.flatnonzero(is_trained[is_used]))
        assert (head.negative_rates == rate).all()
        expected_weight = weights[is_used & ~is_trained].sum()
        assert totals.heads[label_index].weight / HEAD_SCALE == pytest.approx(expected_weight)
    is_dropped = ~(heads[0][1] | heads[1][1])
    assert totals.row_count == np.count_nonzero(is_dropped)
    assert totals.weight_sum == pytest.approx(weights[is_dropped].sum())
    assert rows.excluded_row_count == np.count_nonzero(~is_selected)
