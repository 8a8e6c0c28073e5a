"""A holdout gives the metrics of independent rows, or is refused."""

import re
from contextlib import nullcontext, suppress

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError
from tests.jobs import INSTANT_EMULATOR

REFUSAL = "data.holdout repeats rows of data.train"


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def generate_table(row_count, user_count, seed=0, click_rate=0.5):
    """A user's click rate is 0.4 or 1.6 times `click_rate`, and `site` is noise."""
    random = np.random.default_rng(seed)
    users = random.integers(0, user_count, row_count)
    labels = random.random(row_count) < click_rate * (0.4 + 1.2 * (users % 2))
    return pa.table({"label": labels, "user": users, "site": random.integers(0, 3, row_count)})


def create_job(train, holdout=None, **data):
    data = {"train": train, "categorical": ["user"], **data}
    return {
        "data": data | ({"holdout": holdout} if holdout else {"holdout_fraction": 0.2}),
        "model": {"type": "linear", "parameter_count": 2**20},
        "training": {"shard_count": 2, "round_count": 4},
        "emulator": INSTANT_EMULATOR,
    }


def write_tables(**tables):
    for name, table in tables.items():
        parquet.write_table(table, name)


def shuffle_rows(table):
    return table.take(np.random.default_rng(0).permutation(len(table)))


@pytest.mark.parametrize("copy_count", [1, 2])
@pytest.mark.parametrize("user_count", [2, 100, 5000, 40_000, 10**9])
def test_holdout_fraction_gives_the_metrics_of_independent_rows(user_count, copy_count):
    table = generate_table(25_000, user_count)
    write_tables(first=table, kept=table[:20_000], new=generate_table(20_000, user_count, seed=1))
    csv.write_csv(table, "second")
    csv.write_csv(table[:20_000], "kept_again")
    result = scatterfit.train_reference(create_job(["first", "second"][:copy_count]))
    expected = scatterfit.train_reference(create_job(["kept", "kept_again"][:copy_count], "new"))
    assert result.row_count == pytest.approx(20_000 * copy_count, rel=0.02)
    assert result.metrics.auc == pytest.approx(expected.metrics.auc, abs=0.03)


@pytest.mark.parametrize("copy_count", [5, 20])
def test_shuffled_copies_of_a_row_are_on_one_side(copy_count):
    write_tables(train=shuffle_rows(pa.concat_tables([generate_table(20_000, 10**9)] * copy_count)))
    result = scatterfit.train_reference(create_job("train"))
    assert result.metrics.auc == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize("copy_count", [2, 5, 20])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_copies_of_rows_with_repeated_features_are_on_one_side(copy_count, is_shuffled):
    table = generate_table(25_000, 5000).take(np.arange(25_000).repeat(copy_count))
    write_tables(train=shuffle_rows(table) if is_shuffled else table)
    assert 0.74 < scatterfit.train_reference(create_job("train")).metrics.auc < 0.81


@pytest.mark.parametrize("is_large", [False, True])
def test_unequally_many_copies_of_rows_with_a_row_id_are_on_one_side(is_large, monkeypatch):
    if is_large:
        monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    indices = np.arange(25_000).repeat(np.random.default_rng(0).integers(1, 9, 25_000))
    table = generate_table(25_000, 5000).take(indices).append_column("id", [indices])
    write_tables(train=shuffle_rows(table))
    result = scatterfit.train_reference(create_job("train", row_id="id", segments=["site"]))
    assert 0.74 < result.metrics.auc < 0.81
    assert result.row_count + sum(part.row_count for part in result.segment_metrics) == 25_000


@pytest.mark.parametrize("user_count", [5000, 10**9])
def test_warm_start_has_not_seen_the_holdout_after_a_compaction_and_a_new_feature(
    user_count, tmp_path
):
    table = generate_table(20_000, user_count)
    table = table.set_column(0, "label", shuffle_rows(table)["label"])
    compacted = table if user_count == 5000 else table.sort_by("user")
    write_tables(first=table[:7000], second=table[7000:], compacted=compacted)
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        base = scatterfit.train(create_job(["first", "second"]), platform=platform)
        job = create_job("compacted", categorical=["site", "user"])
        result = scatterfit.train(job | {"warm_start_run": base.run_id}, platform=platform)
    assert result.metrics.auc == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize(
    ("user_count", "copied_count", "new_count", "delivery_count"),
    [(10**9, 2000, 1, 1), (10**9, 400, 1600, 1), (10**9, 2000, 0, 3), (100_000, 2000, 10, 1)],
)
@pytest.mark.parametrize("fingerprint_count", [5000, 10**6])
def test_holdout_with_training_rows_is_refused(
    user_count, copied_count, new_count, delivery_count, fingerprint_count, monkeypatch
):
    monkeypatch.setattr("scatterfit.core.set_aside.FINGERPRINT_COUNT", fingerprint_count)
    table = generate_table(10_000, user_count)
    parts = [shuffle_rows(table)[:copied_count], generate_table(new_count, user_count, seed=1)]
    write_tables(train=pa.concat_tables([table] * delivery_count))
    csv.write_csv(pa.concat_tables(parts), "holdout")
    with pytest.raises(InvalidInputError, match=REFUSAL):
        scatterfit.train_reference(create_job("train", "holdout"))


def test_workers_fail_a_run_whose_holdout_has_training_rows():
    table = generate_table(2000, 10**9)
    write_tables(train=table, holdout=table[500:])
    result = scatterfit.train(create_job("train", "holdout"))
    assert (result.state, result.exit_status, result.metrics) == ("failed", 2, None)
    assert REFUSAL in result.reason


@pytest.mark.parametrize("click_rate", [0.005, 0.5])
@pytest.mark.parametrize("user_count", [1, 30, 1000, 5000, 50_000])
def test_independent_rows_with_equal_features_are_accepted(user_count, click_rate):
    train, holdout = (generate_table(5000, user_count, seed, click_rate) for seed in range(2))
    write_tables(train=train, holdout=holdout)
    assert scatterfit.train_reference(create_job("train", "holdout")).metrics.log_loss


def test_daily_rows_of_the_same_users_are_accepted():
    users = pa.array(range(5000))
    train, holdout = (generate_table(5000, 2, seed).set_column(1, "user", users) for seed in (0, 1))
    write_tables(train=train, holdout=holdout)
    assert scatterfit.train_reference(create_job("train", "holdout")).metrics.log_loss


def test_holdout_fraction_that_selects_no_row_is_refused():
    write_tables(train=generate_table(100, 10**9))
    job = create_job("train")
    job["data"]["holdout_fraction"] = 1e-300
    with pytest.raises(InvalidInputError, match=r"data\.holdout_fraction selects no row"):
        scatterfit.train_reference(job)


@pytest.mark.parametrize("is_copy", [False, True])
def test_rare_clicks_tell_copies_from_daily_rows_of_the_same_users(is_copy, monkeypatch):
    monkeypatch.setattr("scatterfit.core.set_aside.FINGERPRINT_COUNT", 2000)
    train, new = (generate_table(100_000, 10**9, seed, click_rate=0.002) for seed in (0, 1))
    holdout = train if is_copy else train.set_column(0, "label", new["label"])
    write_tables(train=train, holdout=holdout[:20_000])
    with pytest.raises(InvalidInputError, match=REFUSAL) if is_copy else nullcontext():
        assert scatterfit.train_reference(create_job("train", "holdout")).metrics.auc < 0.7


@pytest.mark.parametrize("incumbent_fraction", [0.2, 0.002])
def test_gate_does_not_score_the_incumbent_on_its_rows_of_shared_days(tmp_path, incumbent_fraction):
    """The labels are noise, so only memorized rows give an AUC above 0.5."""
    for day in range(4):
        table = generate_table(24_000, 24_000, day)
        write_tables(**{f"day{day}": table.set_column(0, "label", shuffle_rows(table)["label"])})
    registry = {"warm_start": False, "max_normalized_entropy": 2.0, "min_incumbent_auc": 0.99}

    def train_days(days, fraction):
        job = create_job([f"day{day}" for day in days], shuffle=True)
        job["data"]["holdout_fraction"] = fraction
        job["registry"] = registry | {"max_first_positive_rate": 0.9}
        return scatterfit.train(job, platform=platform).promotion

    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        assert train_days(range(3), incumbent_fraction).failures == ()
        failures = train_days(range(1, 4), 0.2).failures
    auc = re.search(r"incumbent's AUC on this holdout is ([.\d]+)", " ".join(failures))[1]
    assert float(auc) == pytest.approx(0.5, abs=0.04)


def test_gate_does_not_score_the_incumbent_on_its_rows_of_reordered_days(tmp_path):
    """The labels are noise, so only memorized rows give an AUC above 0.5."""
    registry = {"warm_start": False, "max_normalized_entropy": 2.0, "min_incumbent_auc": 0.99}
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        for night in (1, 2):
            tables = {}
            for day in range(night, night + 3):
                table = generate_table(24_000, 24_000, day)
                table = table.set_column(0, "label", shuffle_rows(table)["label"])
                tables[f"2026-03-0{day}"] = table if night == 1 else shuffle_rows(table)
            write_tables(**tables)
            job = create_job(list(tables)) | {"registry": registry}
            failures = scatterfit.train(job, platform=platform).promotion.failures
    auc = re.search(r"incumbent's AUC on this holdout is ([.\d]+)", " ".join(failures))[1]
    assert float(auc) == pytest.approx(0.5, abs=0.04)


def test_gate_does_not_favour_an_incumbent_that_held_out_other_rows(tmp_path):
    """The incumbent memorizes its unique users. Only the candidate has a useful feature."""
    table = generate_table(30_000, 10**9)
    write_tables(train=table.append_column("parity", pa.array(table["user"].to_numpy() % 2)))
    registry = {"warm_start": False, "max_normalized_entropy": 1.1, "min_incumbent_auc": 0.0}
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        for columns in (["user"], ["parity"]):
            job = create_job("train", categorical=columns) | {"registry": registry}
            job["training"] |= {"epoch_count": 4, "linear_learning_rate": 1.0}
            promotion = scatterfit.train(job, platform=platform).promotion
            assert promotion.is_promoted, promotion.failures
    assert promotion.is_compared


def test_warm_start_with_a_larger_fraction_has_not_seen_its_holdout(tmp_path):
    write_tables(train=generate_table(20_000, 10**9))
    job = create_job("train")
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        job["warm_start_run"] = scatterfit.train(job, platform=platform).run_id
        job["data"]["holdout_fraction"] = 0.4
        result = scatterfit.train_reference(job, platform=platform)
    assert result.metrics.auc == pytest.approx(0.5, abs=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies look like independent rows")
@pytest.mark.parametrize("is_large", [False, True], ids=["varying counts", "large input"])
def test_shuffled_copies_without_a_row_id_are_on_one_side(is_large, monkeypatch):
    copy_counts = np.random.default_rng(0).integers(1, 9, 25_000)
    if is_large:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
        copy_counts = 5
    table = generate_table(25_000, 5000).take(np.arange(25_000).repeat(copy_counts))
    csv.write_csv(shuffle_rows(table), "train")
    with suppress(InvalidInputError):
        assert scatterfit.train_reference(create_job("train")).metrics.auc < 0.81


UNSAMPLED = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the check has a sample"
)


@pytest.mark.parametrize(
    ("copied_count", "new_count", "fingerprint_count"),
    [pytest.param(100, 1, 500, marks=UNSAMPLED), (200, 4800, 10**6)],
    ids=["small holdout", "4% copies"],
)
def test_holdout_with_few_training_rows_is_refused(
    copied_count, new_count, fingerprint_count, monkeypatch
):
    monkeypatch.setattr("scatterfit.core.set_aside.FINGERPRINT_COUNT", fingerprint_count)
    table = generate_table(100_000, 10**9)
    parts = [shuffle_rows(table)[:copied_count], generate_table(new_count, 10**9, seed=1)]
    write_tables(train=table, holdout=pa.concat_tables(parts))
    with pytest.raises(InvalidInputError, match=REFUSAL):
        scatterfit.train_reference(create_job("train", "holdout"))
