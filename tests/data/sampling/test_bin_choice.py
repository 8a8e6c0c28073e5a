"""Numeric bins follow the sample, and do not depend on the format that it is stored in."""

import decimal
import io

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from pyarrow import csv, parquet

from scatterfit.config.data import DataConfig
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.inspection import files
from scatterfit.data.sampling.bin_choice import MAX_BOUNDARY_COUNT, choose_bins
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import MemoryStorage, create_reader, read_intervals

CONFIG = DataConfig(train=(), numeric=("value",))
FRACTIONS = np.random.default_rng(0).random(20_000)
NARROW_SAMPLES = {
    "latitude": 48.2 + 7 * FRACTIONS,
    "birth_year": 1950 + np.floor(60 * FRACTIONS),
    "epoch_seconds": 1_790_000_000 + np.floor(86_400 * FRACTIONS),
    "negative": -122.5 + FRACTIONS / 10,
    "rating": np.round(1 + 4 * FRACTIONS, 1),
}


def choose_features(values, base=None):
    """Return the spec for a sample, in a chain that continues the spec `base`."""
    features = create_feature_spec(CONFIG, base and replace(CONFIG, features=base))
    return choose_bins(features, np.array(values, np.float32)[:, None])


def hash_values(features, values):
    return hash_numeric_field(features.fields[0], np.array(values, np.float64)).tolist()


@pytest.mark.parametrize("name", NARROW_SAMPLES)
def test_narrow_range_is_divided_evenly(name):
    values = NARROW_SAMPLES[name]
    _, counts = np.unique(hash_values(choose_features(values), values), return_counts=True)
    assert 30 <= len(counts) <= 64
    assert counts.max() < 0.04 * len(values)


def test_each_rating_has_a_bin_however_rare_it_is():
    values = [*NARROW_SAMPLES["rating"][NARROW_SAMPLES["rating"] < 3.9], 4.0, 4.9]
    assert len(set(hash_values(choose_features(values), [4.0, 4.9]))) == 2


def test_frequent_default_has_its_own_bin_and_leaves_the_others():
    values = NARROW_SAMPLES["latitude"][:500]
    features = choose_features([*values, *[0] * 19_500])
    assert len(set(hash_values(features, values))) >= 30
    assert hash_values(features, [0])[0] not in hash_values(features, values)


@pytest.mark.parametrize(
    "values", [np.floor(1 / FRACTIONS**2), FRACTIONS < 0.1, [7, np.nan, np.inf], []]
)
def test_counts_and_constants_keep_the_logarithmic_bins(values):
    assert choose_features(values).fields[0].boundaries == ()


def test_values_beyond_the_sample_join_the_outermost_bins():
    values = NARROW_SAMPLES["epoch_seconds"]
    features = choose_features(values)
    first, last = hash_values(features, [values.min(), values.max()])
    assert hash_values(features, [-np.inf, 0, 2e9, 1e300, np.inf]) == [first] * 2 + [last] * 3
    assert hash_values(features, values).count(last) >= 200
    assert hash_values(features, [np.nan]) == hash_values(get_features(CONFIG), [np.nan])


def test_chain_keeps_bins_unless_they_never_distinguished_values():
    ratings = NARROW_SAMPLES["rating"]
    latitudes = NARROW_SAMPLES["latitude"]
    for values, later in ((latitudes, latitudes + 2), (np.floor(1 / FRACTIONS**2), ratings)):
        base = choose_features(values)
        assert choose_features(later, base).fields == base.fields
    expected = choose_features(ratings).fields
    assert choose_features(ratings, choose_features([np.nan])).fields == expected
    released = get_features(CONFIG)
    assert choose_features(ratings, released).fields == released.fields
    assert choose_features(latitudes, released).fields == choose_features(latitudes).fields


@pytest.mark.parametrize("seed", range(4))
def test_chain_adds_bins_for_a_new_range_and_keeps_the_hashes_of_the_old_ones(tmp_path, seed):
    starts = np.random.default_rng(seed).permutation(range(60, 200, 20))
    nights = [start + 10 * FRACTIONS for start in starts]
    features = None
    expected = []
    for values in nights:
        features = choose_features(values, features)
        assert len(set(hash_values(features, values))) >= 32
        expected += hash_values(features, values)
        features = choose_features(values, features)  # The range lasts for a second night.
    values = np.append(nights, np.nan)
    expected += hash_values(choose_features(nights[0]), [np.nan])
    assert hash_values(features, values) == expected
    (tmp_path / "rows.csv").write_text("\n".join(["value", *map(str, values)]))
    batches = iterate_input_batches(tmp_path / "rows.csv", replace(CONFIG, features=features))
    assert [value for batch in batches for value in batch.hashes[:, 0].tolist()] == expected


@pytest.mark.parametrize("starts", [(100, 120, 80, 60), range(100, 700, 20), (100, 140, 140, 120)])
def test_chain_adds_bins_for_each_range_that_it_jumps_to(starts):
    features = None
    for values in (start + 10 * FRACTIONS for start in starts):
        features = choose_features(values, features)
        assert len(set(hash_values(features, values))) >= 32
    assert len(features.fields[0].boundaries) <= MAX_BOUNDARY_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a counter has the same values")
def test_price_that_moves_to_an_adjoining_range_gets_bins_at_once():
    features = None
    for start in (100, 110, 120):
        features = choose_features(start + 10 * FRACTIONS, features)
    assert len(set(hash_values(features, 120 + 10 * FRACTIONS))) >= 32


def test_missed_night_gives_a_counter_no_bins():
    features = None
    for start in (100, 110, 120, 140):
        features = choose_features(start + 10 * FRACTIONS, features)
    assert len(set(hash_values(features, 140 + 10 * FRACTIONS))) == 1


@pytest.mark.parametrize("last_start", [120, 130, 140])
def test_counter_gets_further_bins_only_once_its_range_recurs(last_start):
    features = None
    bin_counts = []
    for start in (100, 110, 120, 130, 140, last_start):
        values = start + 10 * FRACTIONS
        features = choose_features(values, features)
        bin_counts.append(len(set(hash_values(features, values))))
    assert [min(count, 32) for count in bin_counts] == [32, 32, 1, 1, 1, 32]


def encode_rows(values, write_table):
    buffer = io.BytesIO()
    write_table(pa.table({"label": np.arange(len(values)) % 2, "value": values}), buffer)
    return buffer.getvalue()


def test_every_notation_and_division_into_files_gives_the_same_hashes():
    texts = [f"{value:.3f}" for value in NARROW_SAMPLES["latitude"][:2000]]
    values = np.array(texts, np.float64)
    columns = [values, values.astype(np.float32), texts, list(map(decimal.Decimal, texts))]
    columns.append([f"{value:.8e}" for value in values.astype(np.float32)])
    expected_hashes = hash_values(choose_features(values), values)
    for column in columns:
        for write_table in (csv.write_csv, parquet.write_table):
            parts = (encode_rows(part, write_table) for part in (column[:300], column[300:]))
            storage = MemoryStorage(*parts)
            (rows,) = read_intervals(create_reader(storage, config=CONFIG))
            assert [row[1] for row in rows] == expected_hashes


def test_sample_of_a_large_input_spans_it_and_is_downloaded_once(monkeypatch):
    values = np.sort(NARROW_SAMPLES["latitude"])
    parts = [encode_rows(part, csv.write_csv) for part in np.split(values, 40)]
    monkeypatch.setattr(
        "scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", sum(map(len, parts)) - 1
    )
    storage = MemoryStorage(*parts)
    dataset, _ = files.inspect_files(storage.files, CONFIG, storage)
    boundaries = dataset.config.features.fields[0].boundaries
    assert not dataset.is_exact
    assert boundaries[0] < values[2000] < values[-2000] < boundaries[-1]
    resolved_storage = MemoryStorage(*parts)
    assert files.inspect_files(storage.files, dataset.config, resolved_storage)[0] == dataset
    assert sorted(storage.read_sizes) == sorted(resolved_storage.read_sizes)


@pytest.mark.parametrize("slate_size", [2, 4, 8])
def test_bins_of_ranked_slates_do_not_depend_on_the_order(slate_size):
    random = np.random.default_rng(slate_size)
    values = 40 + np.sort(random.random((32_000, slate_size))).ravel()
    features = choose_features(values)
    assert features == choose_features(random.permutation(values))
    assert np.unique(hash_values(features, values), return_counts=True)[1].max() < len(values) / 25


@pytest.mark.parametrize(
    ("values", "sentinels"),
    [
        (1930 + np.floor(80 * FRACTIONS), [1900]),
        (np.round(20 + 70 * FRACTIONS, 1), [-9, -1, 99, 9999]),
        (100 * FRACTIONS - 40 + 1000 * (FRACTIONS > 0.5), [0, 500]),
        (np.floor(100 * FRACTIONS) + 1000 * (FRACTIONS > 0.1), [-1]),
        (NARROW_SAMPLES["latitude"], [0]),
    ],
)
def test_rare_sentinel_has_its_own_bin(values, sentinels):
    features = choose_features([*values, *sentinels * 20])
    sentinel_hashes = set(hash_values(features, sentinels))
    assert len(sentinel_hashes) == len(sentinels)
    assert sentinel_hashes.isdisjoint(hash_values(features, values))


def test_outliers_share_the_outermost_bins():
    values = NARROW_SAMPLES["latitude"]
    features = choose_features([*values, -3, -3, 480, 5000])
    assert hash_values(features, [-3, 5000]) == hash_values(features, [min(values), max(values)])


def test_chain_keeps_its_bins_if_a_sentinel_appears():
    values = NARROW_SAMPLES["latitude"]
    base = choose_features(values)
    assert choose_features([*values, *[-1] * 100], base).fields == base.fields
