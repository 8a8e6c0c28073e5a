import gzip

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowOptions
from scatterfit.data.batches import collect_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.paths import list_partition_values
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import FILE_ORDER
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage
from tests.data.order.helpers import apply_revision
from tests.data.writers import encode_table

CONFIG = DataConfig(train="unused", categorical=("campaign", "ad", "site"))
ROW_COUNT = 48_000
LABEL, CAMPAIGN, AD, SITE = range(4)


def generate_rows(row_count=ROW_COUNT, click_rate=0.2, seed=0):
    """Return rows of a label, a campaign, one of its ads and a site."""
    generator = np.random.default_rng(seed)
    campaigns = (40 * generator.random(row_count) ** 2).astype(int)
    ads = 4 * campaigns + generator.integers(0, 4, row_count)
    sites = generator.integers(0, 10, row_count)
    rates = click_rate * (0.4 + 1.2 * (campaigns % 2)) * (0.5 + sites % 2)
    return np.column_stack([generator.random(row_count) < rates, campaigns, ads, sites])


def sort_rows(rows, column):
    return rows[np.argsort(rows[:, column], kind="stable")]


def encode_rows(rows, encoding="text", config=CONFIG):
    names = ["label", *config.categorical]
    if encoding == "parquet":
        return encode_table(pa.table(list(rows.T), names), row_group_size=12_000)
    text = "\n".join(",".join(map(str, row)) for row in [names, *rows.tolist()]).encode()
    return gzip.compress(text, 1) if encoding == "gzip" else text


def store_rows(files, encoding="text", config=CONFIG):
    """Return the storage and the listing of `files`, a mapping from paths to rows."""
    storage = MemoryStorage()
    storage.contents = {name: encode_rows(rows, encoding, config) for name, rows in files.items()}
    listing = [InputFile(name, len(content)) for name, content in storage.contents.items()]
    return storage, assign_path_times(listing)


def read_rounds(dataset, storage, round_count):
    """Yield the labels and the hashes of each of `round_count` equal rounds on one shard."""
    reader = RowReader(dataset, 1, storage)
    training = ResolvedTraining(shard_count=1, round_count=round_count, schedule="equal")
    for index in range(round_count):
        rows = collect_batches(list(reader.read_round(training, index + 1, 0)), dataset.columns)
        yield rows.labels, rows.hashes


def inspect_rows(files, encoding="text", config=CONFIG, order_seed=0, **arguments):
    """Return the final dataset of `files`, and the sizes of the client's reads."""
    storage, listing = store_rows(files, encoding, config)
    dataset, _ = inspect_files(listing, config, storage, order_seed=order_seed, **arguments)
    read_sizes = sorted(storage.read_sizes)
    return apply_revision(dataset, storage), read_sizes


def check_file_order(files, encoding):
    """The decision must cost no read."""
    dataset, read_sizes = inspect_rows(files, encoding)
    assert dataset.order == FILE_ORDER
    assert set(read_sizes) == set(inspect_rows(files, encoding, order_seed=None)[1])


def check_even_click_rate(files, encoding="text"):
    storage, listing = store_rows(files, encoding)
    dataset = apply_revision(inspect_files(listing, CONFIG, storage, order_seed=0)[0], storage)
    rates = [labels.mean() for labels, _ in read_rounds(dataset, storage, 8)]
    assert rates == pytest.approx([np.vstack([*files.values()])[:, LABEL].mean()] * 8, rel=0.1)


def choose_order(*arguments, **keywords):
    """Return whether labels are interleaved, whether blocks are shuffled, and the period count."""
    order = inspect_rows(*arguments, **keywords)[0].order
    return order.interleaves_labels, order.shuffles_blocks, len({0, *order.file_periods})


def split_rows(rows, template, sort_column=None, file_count=4):
    parts = np.array_split(rows, file_count)
    if sort_column is not None:
        parts = [sort_rows(part, sort_column) for part in parts]
    return {template.format(index + 1): part for index, part in enumerate(parts)}


def replace_ads(rows, generation_count):
    """Replace each ad that many times, at times of its own."""
    rows = rows.copy()
    times = np.arange(len(rows)) / len(rows)
    rows[:, AD] += 1000 * (generation_count * times + rows[:, AD] * 0.618 % 1).astype(int)
    return rows


@pytest.fixture(
    params=[("text", 10**8), ("text", 0), ("gzip", 0), ("parquet", 0), ("few groups", 0)],
    ids=["small", "text", "gzip", "parquet", "few-parquet-groups"],
)
def encoding(request, monkeypatch):
    name, size_limit = request.param
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", size_limit)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 200)
    if name == "few groups":
        monkeypatch.setattr(Sampler, "_get_divisor", lambda sampler, *_: sampler._divisor)
        return "parquet"
    return name


@pytest.mark.parametrize("template", ["part-{}", "dt=2026-03-0{}/part"])
@pytest.mark.parametrize("generation_count", [0, 1])
def test_unsorted_and_drifting_logs_are_inspected_as_in_file_order(
    encoding, template, generation_count
):
    files = split_rows(replace_ads(generate_rows(), generation_count), template, file_count=9)
    check_file_order(files, encoding)


@pytest.mark.parametrize("click_rate", [0.03, 0.2])
@pytest.mark.parametrize("layout", ["ascending", "descending", "files", "daily", "directories"])
def test_sorted_labels_are_interleaved_and_their_rate_is_estimated(encoding, click_rate, layout):
    rows = generate_rows(click_rate=click_rate)
    days = split_rows(rows, "dt=2026-03-0{}", LABEL)
    files, period_count = {
        "ascending": ({"part": sort_rows(rows, LABEL)}, 1),
        "descending": ({"part": sort_rows(rows, LABEL)[::-1]}, 1),
        "files": (split_rows(sort_rows(rows, LABEL), "part-{}"), 1),
        "daily": (days, 4),
        "directories": (
            {
                f"label={label}/{day}/part": part[part[:, LABEL] == label]
                for label in (0, 1)
                for day, part in days.items()
            },
            4,
        ),
    }[layout]
    dataset, _ = inspect_rows(files, encoding)
    assert dataset.order.interleaves_labels
    assert not dataset.order.shuffles_blocks
    assert len({0, *dataset.order.file_periods}) == period_count
    assert dataset.summary.positive_rate == pytest.approx(rows[:, LABEL].mean(), rel=0.4)
    if layout == "directories":
        assert dataset.order.file_periods == (0, 1, 2, 3) * 2


@pytest.mark.parametrize("layout", ["late clicks", "dated late clicks", "last 15%", "last 40%"])
def test_partly_sorted_labels_are_interleaved(encoding, layout):
    rows = generate_rows()
    is_late = (rows[:, LABEL] == 1) & (np.arange(ROW_COUNT) % 20 == 0)
    days = split_rows(rows[~is_late], "day_{}", file_count=8)
    files = {
        "late clicks": days | {"late_clicks": rows[is_late]},
        "dated late clicks": days | {"day_9": rows[is_late]},
        "last 15%": {"part": np.vstack([rows[:40_800], sort_rows(rows[40_800:], LABEL)])},
        "last 40%": {"a": rows[:28_800], "b": sort_rows(rows[28_800:], LABEL)},
    }[layout]
    check_even_click_rate(files, encoding)


@pytest.mark.parametrize("cycle_count", [0.25, 1, 7])
def test_a_varying_click_rate_is_not_sorting(encoding, cycle_count):
    rates = 0.12 + 0.1 * np.sin(2 * np.pi * cycle_count * np.arange(ROW_COUNT) / ROW_COUNT)
    files = split_rows(generate_rows(click_rate=rates), "part-{}", file_count=9)
    check_file_order(files, encoding)


@pytest.mark.parametrize(("server_count", "file_count"), [(2, 1), (2, 3), (3, 1), (2, 48)])
def test_a_feature_that_alternates_in_blocks_keeps_file_order(encoding, server_count, file_count):
    rows = generate_rows()
    rows[:, SITE] = np.arange(ROW_COUNT) // 1000 % server_count
    files = split_rows(rows, "part-{}", file_count=file_count)
    assert choose_order(files, encoding) == (False, False, 1)


def test_logs_sorted_by_campaign_are_shuffled_within_periods(encoding):
    rows = generate_rows()
    sorted_rows = sort_rows(rows, CAMPAIGN)
    assert choose_order({"part": sorted_rows}, encoding) == (False, True, 1)
    assert choose_order(split_rows(sorted_rows, "part-{}"), encoding) == (False, True, 1)
    for template in ("day_{}", "part-{}"):
        assert choose_order(split_rows(rows, template, CAMPAIGN), encoding) == (False, True, 4)
    assert choose_order({"part": sort_rows(sorted_rows, LABEL)}, encoding) == (True, True, 1)


def test_sort_key_that_is_no_feature_is_found_through_its_ads(encoding):
    rows = sort_rows(generate_rows(), CAMPAIGN)[:, [LABEL, AD, SITE]]
    config = replace(CONFIG, categorical=("ad", "site"))
    assert choose_order({"part": rows}, encoding, config) == (False, True, 1)
    days = split_rows(replace_ads(generate_rows(), 1), "part-{}", CAMPAIGN)
    files = {name: rows[:, [LABEL, AD, SITE]] for name, rows in days.items()}
    assert choose_order(files, encoding, config) == (False, True, 4)


@pytest.mark.parametrize("generation_count", [5, 15, 40])
def test_ads_with_short_overlapping_lifetimes_keep_file_order(encoding, generation_count):
    rows = generate_rows()
    rows[:, AD] %= 12
    files = split_rows(replace_ads(rows, generation_count), "part-{}")
    assert choose_order(files, encoding) == (False, False, 1)


def test_short_groups_are_shuffled_if_they_also_group_the_labels():
    rows = generate_rows()
    rows[:, CAMPAIGN] = np.arange(ROW_COUNT) // 30
    assert choose_order({"part": rows}) == (False, False, 1)
    rows[:, LABEL] = rows[:, CAMPAIGN] % 5 == 0
    assert choose_order({"part": rows}) == (True, True, 1)


def test_evidence_for_time_order_keeps_file_order():
    rows = generate_rows(ROW_COUNT + 2000)
    days = np.arange(len(rows)) * 25 // len(rows)
    rows[:, AD] = 10 * days + rows[:, AD] % 4
    train = {"part": rows[:ROW_COUNT]}
    assert choose_order(train) == (False, True, 1)
    assert choose_order({f"day_{day}": rows[days == day] for day in range(25)}) == (False, False, 1)
    config = replace(CONFIG, categorical=(*CONFIG.categorical, "event_date"))
    assert choose_order({"part": np.column_stack([rows, days])}, config=config) == (False, False, 1)


def test_dates_that_separate_the_labels_are_not_periods():
    rows = generate_rows()
    files = {f"export-2026-03-0{label + 1}": rows[rows[:, LABEL] == label] for label in (0, 1)}
    check_even_click_rate(files)


def test_sorted_regression_targets_are_shuffled():
    rows = generate_rows()
    rows[:, LABEL] = np.arange(ROW_COUNT) // 2000
    assert choose_order({"part": rows}, options=RowOptions(has_real_labels=True)) == (
        False,
        True,
        1,
    )


def test_partitions_that_are_no_time_are_interleaved_within_their_dates(encoding):
    rows = generate_rows()
    files = {
        f"site={site}/{day}/part": part[part[:, SITE] == site]
        for site in range(10)
        for day, part in split_rows(rows, "dt=2026-03-0{}").items()
    }
    dataset, _ = inspect_rows(files, encoding)
    assert dataset.order.describe() == (
        "partitions interleaved within each of 4 periods (files are partitioned by 'site')"
    )
    assert dataset.order.file_periods == (0, 1, 2, 3) * 10
    files = {f"campaign={index}/part": rows[rows[:, CAMPAIGN] == index] for index in range(40)}
    assert choose_order(files, encoding) == (False, True, 1)


def test_partitions_by_time_are_no_groups():
    paths = [f"load=2026-03-0{i}/event_hour={i}/y=202{i}/kind=view/bucket={i}/a" for i in (1, 2)]
    assert list_partition_values(paths) == {"bucket": ["1", "2"]}


def test_orders_that_cannot_be_undone_are_refused(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)
    rows = generate_rows()
    with pytest.raises(InvalidInputError, match="sorted by the label and by another column"):
        inspect_rows({"part": sort_rows(sort_rows(rows, CAMPAIGN), LABEL)})


def test_explicit_setting_wins():
    rows = generate_rows()
    files = {"part": sort_rows(rows, LABEL)}
    assert choose_order(files, config=replace(CONFIG, shuffle=False)) == (False, False, 1)
    config = replace(CONFIG, shuffle=True)
    assert choose_order(files, config=config) == (True, True, 1)
    assert choose_order(split_rows(rows, "day_{}"), config=config) == (False, True, 1)


@pytest.mark.parametrize("size_limit", [0, 10**8], ids=["ranges", "resident"])
@pytest.mark.parametrize("shard_count", [1, 4])
def test_sorted_logs_train_as_well_as_mixed_ones(
    tmp_path, caplog, monkeypatch, shard_count, size_limit
):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", size_limit)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", size_limit)
    (tmp_path / "holdout").write_bytes(encode_rows(generate_rows(20_000, seed=1)))
    data = {"train": str(tmp_path / "train"), "holdout": str(tmp_path / "holdout")}
    job = {
        "data": data | {"categorical": CONFIG.categorical},
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": shard_count},
    }

    def compute_loss(rows):
        (tmp_path / "train").write_bytes(encode_rows(rows))
        return scatterfit.train_reference(job).metrics.log_loss

    rows = generate_rows()
    mixed_loss = compute_loss(rows)
    assert "training order" not in caplog.text
    assert compute_loss(sort_rows(rows, LABEL)) < 1.01 * mixed_loss
    assert "labels interleaved" in caplog.text
    assert compute_loss(sort_rows(rows, CAMPAIGN)) < 1.005 * mixed_loss
    assert scatterfit.plan(job).row_order == "shuffled (rows are grouped by 'campaign')"


@pytest.mark.parametrize("kept_days", [[13], [3, 4], [6, 13]])
def test_every_round_has_rows_if_a_filter_keeps_few_days(monkeypatch, kept_days):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    rows = generate_rows(140_000)
    rows[:, SITE] = np.arange(len(rows)) // 10_000
    config = replace(CONFIG, filter=" OR ".join(f"site = {day}" for day in kept_days))
    storage, listing = store_rows(split_rows(rows, "day_{}", file_count=14))
    dataset, _ = inspect_files(listing, config, storage, order_seed=0)
    counts = [len(labels) for labels, _ in read_rounds(dataset, storage, 4)]
    assert sum(counts) == 10_000 * len(kept_days)
    assert min(counts) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like sorted labels")
def test_lasting_large_rise_of_the_click_rate_keeps_file_order():
    rates = np.where(np.arange(ROW_COUNT) < 0.9 * ROW_COUNT, 0.005, 0.4)
    assert inspect_rows({"part": generate_rows(click_rate=rates)})[0].order == FILE_ORDER


def generate_grouped_rows(row_count, effects, seed):
    """Return rows that are sorted by `group`, with the logit `effects[group, ad]`."""
    generator = np.random.default_rng(seed)
    groups = np.sort(generator.integers(0, len(effects), row_count))
    ads = generator.integers(0, effects.shape[1], row_count)
    labels = generator.random(row_count) < 1 / (1 + np.exp(1.5 - effects[groups, ads]))
    return pa.table({"label": labels, "ad": ads, "group": groups})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sort key is not detected")
@pytest.mark.parametrize(
    ("effect_shape", "deviation", "columns"),
    [((4, 100), 1.0, ["ad"]), ((800, 1), 1.5, ["ad", "group"])],
    ids=["key is no feature", "small groups"],
)
def test_grouped_rows_give_the_gain_of_shuffled_ones(effect_shape, deviation, columns):
    generator = np.random.default_rng(9)
    effects = generator.normal(0, 0.6, 100) + generator.normal(0, deviation, effect_shape)
    train = generate_grouped_rows(ROW_COUNT, effects, seed=0)
    holdout = generate_grouped_rows(20_000, effects, seed=1)

    def measure_gain(**keys):
        data = {"train": train, "holdout": holdout, "categorical": columns} | keys
        job = {"data": data, "training": {"shard_count": 4, "tune": False}}
        return 1 - scatterfit.train_reference(job).metrics.normalized_entropy

    assert measure_gain() > 0.98 * measure_gain(shuffle=True)
