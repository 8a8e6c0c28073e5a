"""Whole jobs with negative sampling: their counts, their profile and their refusals."""

import asyncio
from fractions import Fraction
from itertools import product
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.core.rate_model import RateField, RateModel
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.data.batches import assemble_hashes
from scatterfit.data.formats.parquet import cursor as parquet_cursor
from scatterfit.data.holdout.set_aside import RowSplitter, decode_set_aside
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.profile.members import merge_profiles
from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs
from tests.data.negatives.test_training_reader import SEED, compute_draws
from tests.streams import DAY, START, create_data, generate_rows, split_streams

RATE = 0.3
TRAINING = {"shard_count": 2, "round_count": 3, "tune": False, "seed": SEED}
FEATURE_TABLES = {
    "plain": {},
    "filter and derived": {
        "filter": "site <> 3",
        "derived": {"parity": "ad % 2"},
        "categorical": ["ad", "city", "user", "parity"],
    },
    "lists and crosses": {
        "categorical": ["ad", "site", "city", "tags"],
        "crosses": [["ad", "site"]],
    },
    "malformed rows and weights": {"weight": "weight", "max_skipped_row_count": 1000},
    "two heads": {"label": ["clicked", "converted"], "label_delay_seconds": 86_400},
}


@pytest.fixture(autouse=True)
def read_ranges(monkeypatch):
    """Inputs of this size would be resident, and would have one batch per row group."""
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.formats.tables.BATCH_VALUE_COUNT", 8000)
    monkeypatch.setattr("scatterfit.data.order.plan.MIN_BLOCK_COUNT", 32)
    monkeypatch.setattr("scatterfit.core.set_aside.SAMPLE_ROW_COUNT", 4000)


def write_labelled_rows(keys):
    rows = generate_rows(12_000)
    random = np.random.default_rng(1)
    rows["city"] = random.choice([None, "", "Oslo", "Lima", "7"], len(rows))
    rows["price"] = np.where(
        random.random(len(rows)) < 0.1, np.nan, random.integers(50, size=len(rows))
    )
    users = pd.array(random.integers(-(2**40), 2**40, len(rows)), "Int64")
    rows["user"] = pd.Series(users).mask(random.random(len(rows)) < 0.3)
    rows["tags"] = [list(range(count)) for count in random.integers(4, size=len(rows))]
    rows["weight"] = random.choice([-1, 0, 1, 3], len(rows), p=[0.01, 0.09, 0.6, 0.3])
    rows.to_parquet("rows.parquet", row_group_size=5000)
    data = {"train": "rows.parquet", "label": "clicked", "time": "ts", "holdout_fraction": 0.1}
    return data | {"numeric": ["price"], "categorical": ["ad", "site", "city", "user"]} | keys


def create_job(data, rate=RATE, model_type="deepfm"):
    model = {"type": model_type, "parameter_count": 20_000}
    return {"data": data, "model": model, "training": TRAINING | {"negative_sampling_rate": rate}}


def force_early_assembly(monkeypatch):
    """Make Parquet yield `hashes` for all rows, as the other formats do."""
    read_rows = parquet_cursor.ParquetCursor.read_rows
    has_columns = []

    def assemble_rows(*arguments):
        for batch in read_rows(*arguments):
            has_columns.append(batch.hash_columns is not None)
            yield assemble_hashes(batch)

    monkeypatch.setattr(parquet_cursor.ParquetCursor, "read_rows", assemble_rows)
    return has_columns


def read_tasks(job):
    """Return the rows that each task trains on, and what it sets aside, as in a chain."""
    job, inputs = asyncio.run(freeze_inputs(scatterfit.load_job(job), None))
    training = resolve_computation(job, inputs.train).training
    train = replace(inputs.train, has_row_counts=True, is_resident=False)
    if training.negative_sampling_rate < 1:  # This input is too small to get a fitted model.
        rows = next(RowReader(train, 1, LocalStorage()).read_rows((Fraction(0), Fraction(1))))
        fields = [RateField(index, (int(rows.hashes[0, index]),), (3.0,)) for index in (1, 3)]
        model = RateModel(tuple(fields), (1.0, 1.0, 3.0))
        train = replace(train, summary=replace(train.summary, rate_model=model))
    plan = plan_set_aside(train.config, training, train.summary, train.parsed_row_size, True)
    reader = TrainingReader(train, training, plan, LocalStorage())
    tasks = []
    for round_index, shard_index in product(range(1, training.round_count + 1), range(2)):
        splitter = RowSplitter(plan, train.config, shard_index, (), round_index)
        batches = splitter.split_batches(reader.read_round(round_index, shard_index))
        tasks.append(
            (b"".join(batch.hashes.tobytes() for batch in batches), splitter.encode_rows())
        )
    return tasks


@pytest.mark.parametrize("name", FEATURE_TABLES)
def test_sampling_sets_the_same_rows_aside_and_late_assembly_changes_nothing(name, monkeypatch):
    data = write_labelled_rows(FEATURE_TABLES[name])
    tasks = read_tasks(create_job(data))
    unsampled_tasks = read_tasks(create_job(data, rate=1))
    sampled, unsampled = (
        [decode_set_aside(payload) for _, payload in results]
        for results in (tasks, unsampled_tasks)
    )
    for actual, expected in zip(sampled, unsampled, strict=True):
        assert (actual.profile, actual.overlap_sample) == (
            expected.profile,
            expected.overlap_sample,
        )
        assert np.array_equal(actual.holdout.hashes, expected.holdout.hashes)
        totals = (rows.samples[0].running_weights[-1].tolist() for rows in (actual, expected))
        assert next(totals) == next(totals)
    assert merge_profiles([rows.profile for rows in sampled])["row_counts"]["hours"]
    has_columns = force_early_assembly(monkeypatch)
    assert read_tasks(create_job(data)) == tasks
    assert any(has_columns)


@pytest.mark.parametrize(
    ("model_type", "is_shuffled"),
    [("linear", False), ("fm", True), ("deepfm", False), ("deepfm", True)],
)
def test_counts_equal_those_without_sampling(model_type, is_shuffled):
    data = write_labelled_rows(FEATURE_TABLES["malformed rows and weights"] | {"filter": "ad <> 3"})
    data["shuffle"] = is_shuffled
    result, expected = (
        scatterfit.train_reference(create_job(data, rate, model_type)) for rate in (RATE, 1)
    )
    for name in ("row_count", "positive_count", "skipped_row_count", "filtered_row_count"):
        assert getattr(result, name) == getattr(expected, name) > 0
    assert result.metrics.log_loss == pytest.approx(expected.metrics.log_loss, rel=0.02)
    assert expected.trained_row_count == expected.row_count
    negative_count = result.row_count - result.positive_count
    sampled_count = result.trained_row_count - result.positive_count
    assert sampled_count == pytest.approx(RATE * negative_count, rel=0.06)


@pytest.mark.parametrize("keys", [{}, FEATURE_TABLES["malformed rows and weights"]])
def test_rounds_do_not_change_a_sequential_model_or_its_intercept(keys):
    job = create_job(write_labelled_rows(keys), model_type="fm")
    results = []
    for round_count in (1, 5):
        job["training"] |= {"shard_count": 1, "round_count": round_count}
        results.append(scatterfit.train_reference(job))
    assert results[0].model_digest == results[1].model_digest
    assert results[0].intercept.offset
    assert results[0].metrics.calibration == pytest.approx(1, abs=0.1)


def test_joined_rows_train_unless_they_are_duplicates_open_or_not_drawn(monkeypatch):
    rows = generate_rows(12_000)
    records, events = split_streams(rows)
    records.to_parquet("rows.parquet", row_group_size=5000, index=False)
    cutoff = START + 13 * DAY
    data = create_data("rows.parquet", events, ["clicked", "converted"])
    data |= {"conditional_labels": {"converted": "clicked"}, "label_cutoff": cutoff.isoformat()}
    result = scatterfit.train_reference(create_job(data))
    is_first = ~records.id.duplicated().to_numpy()
    is_drawn = compute_draws([np.arange(len(records))])[is_first] < RATE
    is_closed = rows.ts <= cutoff - DAY / 24
    assert result.trained_row_count == np.count_nonzero(is_closed & (rows.clicked | is_drawn))
    assert (result.row_count, result.duplicate_row_count) == (len(rows), len(records) - len(rows))
    assert result.labels["clicked"].immature_row_count == np.count_nonzero(~is_closed)
    has_columns = force_early_assembly(monkeypatch)
    assert scatterfit.train_reference(create_job(data)).model_digest == result.model_digest
    assert any(has_columns)


@pytest.mark.parametrize("rate", [0, 0.0001, 1.5, "half"])
def test_rate_out_of_range_names_the_key(rate):
    with pytest.raises(InvalidJobError, match=r"training\.negative_sampling_rate"):
        scatterfit.load_job(create_job({"train": "rows.csv"}, rate))


@pytest.mark.parametrize("row_count", [200, 2400], ids=["expected", "drawn"])
def test_rate_that_keeps_no_negative_row_names_the_key(row_count):
    Path("rows.csv").write_text("label,ad\n" + "0,a\n1,b\n" * (row_count // 2))
    job = create_job({"train": "rows.csv", "categorical": ["ad"]}, 0.001, "fm")
    errors = []
    for seed in range(8):
        job["training"]["seed"] = seed
        try:
            assert scatterfit.train_reference(job).trained_row_count > row_count // 2
        except InvalidInputError as error:
            errors.append(str(error))
    assert len(errors) == 8 if row_count == 200 else 0 < len(errors) < 8
    assert all("training.negative_sampling_rate is 0.001, which keeps none" in e for e in errors)
