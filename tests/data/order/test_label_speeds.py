"""Separated labels must give each value of a time feature both labels at once."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.core.input_files import InputFile
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage
from tests.data.inspection import test_order_choice as logs
from tests.data.inspection.test_order_choice import LABEL, sort_rows
from tests.data.order.helpers import apply_revision
from tests.data.writers import encode_table

CONFIG = replace(logs.CONFIG, categorical=("campaign", "ad", "site", "hour"))
DAY_COUNT = 3
HOUR_COUNT = 12
DAY_ROW_COUNT = 24_000
HOUR = 4


@pytest.fixture(autouse=True)
def read_by_range(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 200)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)


def generate_day(seed, is_rate_flat=False, jitter=0.0, row_count=DAY_ROW_COUNT):
    """The click rate rises during each day, and differs between the days."""
    generator = np.random.default_rng([seed, 1])
    rows = logs.generate_rows(row_count, click_rate=0.3 + 0.05 * seed, seed=seed)
    times = np.arange(row_count) * HOUR_COUNT / row_count
    rows[:, LABEL] &= is_rate_flat | (generator.random(row_count) < (times + 2) / 14)
    arrivals = times + jitter * generator.random(row_count)
    return np.column_stack([rows, times.astype(int)])[np.argsort(arrivals)]


def separate_labels(template, **arguments):
    days = [generate_day(day, **arguments) for day in range(1, DAY_COUNT + 1)]
    files = {}
    for label in (0, 1):
        for day, rows in enumerate(days, 1):
            name = template.format(label=label, day=day)
            files[name] = np.vstack([files.get(name, rows[:0]), rows[rows[:, LABEL] == label]])
    return files


def inspect_rows(files, config=CONFIG):
    return logs.inspect_rows(files, config=config)[0]


@pytest.mark.parametrize(
    ("template", "encoding", "jitter"),
    [
        ("label={label}/day_{day}/part", "text", 0),
        ("label={label}/day_{day}/part", "gzip", 0.5),
        ("label={label}/part-{day}", "parquet", 0),
        ("label={label}/part", "gzip", 0),
        ("day_{day}", "parquet", 0.1),
        ("part", "text", 0),
    ],
)
def test_both_labels_of_a_round_have_the_same_hours(template, encoding, jitter):
    files = separate_labels(template, jitter=jitter)
    storage, listing = logs.store_rows(files, encoding, CONFIG)
    dataset, _ = inspect_files(listing, CONFIG, storage, order_seed=0)
    dataset = apply_revision(dataset, storage)
    overlaps = []
    row_count = 0
    for labels, hashes in logs.read_rounds(dataset, storage, 50):
        hours = np.unique(hashes[:, -1], return_inverse=True)[1]
        shares = [np.bincount(hours, labels == i) / max(1, sum(labels == i)) for i in (0, 1)]
        overlaps.append(np.minimum(*shares).sum())
        row_count += len(labels)
    assert row_count == DAY_COUNT * DAY_ROW_COUNT
    assert np.mean(overlaps) > 0.9


@pytest.mark.parametrize("size_limit", [0, 10**8], ids=["ranges", "resident"])
def test_label_directories_train_as_well_as_mixed_logs(tmp_path, monkeypatch, size_limit):
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", size_limit)
    monkeypatch.setattr("scatterfit.data.order.plan.WINDOW_SIZE", 4000)

    def compute_loss(name, files):
        for path, rows in files.items():
            (tmp_path / name / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name / path).write_bytes(logs.encode_rows(rows, config=CONFIG))
        data = {"train": str(tmp_path / name), "holdout": str(tmp_path / "holdout")}
        job = {
            "data": data | {"categorical": CONFIG.categorical},
            "model": {"parameter_count": 40_000},
        }
        return scatterfit.train_reference(job).metrics.log_loss

    (tmp_path / "holdout").write_bytes(logs.encode_rows(generate_day(0), config=CONFIG))
    days = {f"day_{day}": generate_day(day) for day in range(1, DAY_COUNT + 1)}
    separated = separate_labels("label={label}/day_{day}/part")
    assert compute_loss("separated", separated) < 1.005 * compute_loss("mixed", days)


@pytest.mark.parametrize("is_rate_flat", [False, True])
def test_speeds_change_only_if_the_labels_lag(is_rate_flat):
    files = separate_labels("label={label}/day_{day}/part", is_rate_flat=is_rate_flat)
    order = inspect_rows(files).order
    assert order.interleaves_labels
    assert all(part.size == duration for part, _, duration in order.ranges) == is_rate_flat


@pytest.mark.parametrize("change", ["reversed", "shuffled", "merged"])
def test_labels_in_different_orders_are_refused(change):
    files = separate_labels("label={label}/part")
    rows = files["label=1/part"]
    files["label=1/part"] = {
        "reversed": rows[::-1],
        "shuffled": np.random.default_rng(0).permutation(rows),
        "merged": sort_rows(rows, HOUR),
    }[change]
    with pytest.raises(InvalidInputError, match="the values have another order in each label"):
        inspect_rows(files)


def test_shuffled_blocks_of_one_label_and_one_hour_are_refused():
    with pytest.raises(InvalidInputError, match="sorted by the label and by another column"):
        inspect_rows(separate_labels("label={label}/part"), replace(CONFIG, shuffle=True))


def test_time_is_found_if_only_one_row_group_of_a_period_is_sampled(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.MAX_DOWNLOAD_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 128)
    storage = MemoryStorage()
    for name, rows in separate_labels("label={label}/day_{day}/part", row_count=240_000).items():
        table = pa.table(list(rows.T), ["label", *CONFIG.categorical])
        storage.contents[name] = encode_table(table, row_group_size=10_000)
    listing = [InputFile(name, len(content)) for name, content in storage.contents.items()]
    listing = assign_path_times(listing)
    assert inspect_files(listing, CONFIG, storage, order_seed=0)[0].label_counting.time_field_names


def test_time_that_is_constant_in_each_period_needs_no_restart():
    files = separate_labels("label={label}/day_{day}/part")
    for name, rows in files.items():
        rows[:, HOUR] = int(name[-6])
    assert not inspect_rows(files).order.ranges
