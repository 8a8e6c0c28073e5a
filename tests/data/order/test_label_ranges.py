"""The counts of the tasks, and the restart that follows from them."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

import scatterfit
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileRange
from scatterfit.data.batches import select_rows
from scatterfit.data.inspection.training_sample import read_training_sample
from scatterfit.data.order.label_ranges import count_block, merge_ranges
from scatterfit.data.order.revision import revise_dataset
from scatterfit.data.order.revision_choice import choose_revision
from tests.data.inspection.test_order_choice import read_rounds
from tests.data.order.helpers import count_labels
from tests.data.sampling import test_sample_coverage
from tests.data.sampling.test_sample_coverage import ENCODERS, generate_table, inspect_tables

large_input = test_sample_coverage.large_input


def find_revision(tables, **summary_values):
    inspection = inspect_tables(tables, "csv")
    train = inspection.dataset
    train = replace(train, summary=replace(train.summary, **summary_values))
    return choose_revision(train, count_labels(train, inspection.sampler.source))


@settings(deadline=None, derandomize=True)
@given(
    st.lists(st.tuples(st.integers(1, 500), st.sampled_from([0, 0.02, 0.4, 1])), min_size=1),
    st.integers(1, 10**6),
    st.floats(0, 1),
    st.booleans(),
)
def test_ranges_partition_their_block(parts, size, assumed_rate, has_times):
    row_counts, rates = zip(*parts, strict=True)
    labels = np.random.default_rng(0).random(sum(row_counts)) < np.repeat(rates, row_counts)
    times = np.arange(len(labels), dtype=np.uint32) // 30 if has_times else None
    ranges = merge_ranges(count_block(FileRange(3, 7, 7 + size), labels, assumed_rate, times))
    _, starts, ends = zip(*(r.file_range for r in ranges), strict=True)
    assert (*starts, 7 + size) == (7, *ends)
    assert sum(r.row_count for r in ranges) == len(labels)
    assert sum(r.positive_count for r in ranges) == labels.sum()


@pytest.mark.parametrize("seed", range(12))
def test_any_revised_order_has_each_row_once(large_input, seed):
    random = np.random.default_rng(seed)
    tables = {"dt=2026-03-01/region=0/first": generate_table(30_000, 0.02)}
    for index in range(8):
        sizes = random.choice([0, 1, 300, 3000], 3)
        parts = [generate_table(size, random.choice([0, 0.02, 0.5, 1]), index) for size in sizes]
        name = f"dt=2026-03-0{1 + index // 3}/region={random.integers(2)}/{index}"
        tables[name] = pa.concat_tables(parts)
    tables["dt=2026-03-04/region=0/late"] = generate_table(2000, 1)
    inspection = inspect_tables(tables, list(ENCODERS)[seed % 4])
    source = inspection.sampler.source
    shard_count, round_count = random.integers(1, 6, 2).tolist()
    training = ResolvedTraining(shard_count=shard_count, round_count=round_count, schedule="equal")
    revision = choose_revision(
        inspection.dataset, count_labels(inspection.dataset, source, training)
    )
    labels = pa.concat_tables(tables.values())["clicked"].to_numpy()
    assert revision.summary.row_count == len(labels)
    assert revision.summary.positive_rate == pytest.approx(labels.mean())

    def count_rows(dataset):
        rows = np.vstack(list(map(np.column_stack, read_rounds(dataset, source, 3))))
        return Counter(map(tuple, rows.tolist()))

    expected = count_rows(replace(inspection.dataset, label_counting=None))
    assert count_rows(revise_dataset(inspection.dataset, revision)) == expected


@pytest.mark.parametrize("layout", ["cycle", "fading", "rare", "sessions", "early", "placement"])
def test_healthy_logs_do_not_restart(large_input, layout):
    positions = np.arange(300_000) / 300_000
    rates = {
        "cycle": 0.05 + 0.04 * np.sin(44 * positions),
        "fading": 0.05 * (1 - positions**8).clip(0.3) - 0.015,
        "rare": 0.00005,
        "sessions": np.where(np.arange(300_000) % 10_000 < 40, 0.9, 0.05),
        "early": np.where(abs(positions - 0.14) < 0.003, 1, 0.2),
    }.get(layout, 0.01)
    tables = {"placement=banner/part": generate_table(300_000, rates)}
    if layout == "placement":
        tables["placement=video/part"] = generate_table(15_000, 0.3)
    assert find_revision(tables) is None


@pytest.mark.parametrize("rate", [0.001, 0.004, 0.03, 0.1])
@pytest.mark.parametrize("is_warm_start", [False, True])
def test_only_a_very_wrong_sampled_rate_restarts(large_input, rate, is_warm_start):
    tables = {"part": generate_table(100_000, rate)}
    revision = find_revision(tables, positive_rate=0.01, is_warm_start=is_warm_start)
    assert bool(revision) == (rate in (0.001, 0.1) and not is_warm_start)
    assert not (revision and revision.order.is_mixed)


def test_plan_includes_a_certain_restart(large_input, tmp_path):
    table = generate_table(100_000)
    job = {"data": {"train": tmp_path / "logs", "label": "clicked", "categorical": ["ad"]}}
    plans = []
    for rows in (table, table.sort_by("clicked")):
        (tmp_path / "logs").write_bytes(ENCODERS["csv"](rows))
        plans.append(scatterfit.plan(job | {"training": {"tune": False, "shard_count": 2}}))
    assert ["rounds run twice" in str(plan.notes) for plan in plans] == [False, True]
    assert plans[1].cost_usd.total > 1.5 * plans[0].cost_usd.total


def test_a_tuning_sample_with_one_label_keeps_the_defaults(large_input, tmp_path, monkeypatch):
    def read_negatives(*arguments):
        rows = read_training_sample(*arguments)
        return select_rows(rows, rows.labels == 0)

    monkeypatch.setattr("scatterfit.service.submission.tuning.read_training_sample", read_negatives)
    (tmp_path / "logs").write_bytes(ENCODERS["csv"](generate_table(100_000).sort_by("clicked")))
    data = {"train": tmp_path / "logs", "label": "clicked", "categorical": ["ad"]}
    assert scatterfit.plan({"data": data}).tuned is None


def test_restart_of_a_warm_start_keeps_the_rate_of_its_base(large_input):
    tables = {"part": generate_table(100_000, 0.03).sort_by("clicked")}
    revision = find_revision(tables, positive_rate=0.01, is_warm_start=True)
    assert (revision.summary.positive_rate, revision.order.interleaves_labels) == (0.01, True)
