"""A job with lookups equals the job on DuckDB's joined rows."""

import datetime
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import write_deltalake

import scatterfit
from scatterfit.cli.display import format_result
from scatterfit.errors import InvalidInputError
from tests.data.writers import encode_json_lines
from tests.platforms.test_toy_platform import ToyPlatform
from tests.preparation.lookups.random_tables import FORMATS, write_files
from tests.preparation.lookups.shop import (
    FEATURES,
    LOOKUPS,
    create_items,
    create_job,
    create_logs,
    create_users,
    remove_lookups,
    write_shop,
)
from tests.service.submission.hinting_catalog import HintingCatalog

METHODS = ["broadcast", "exchange"]
HOLDOUT = {"holdout_range": ["2026-03-04", "2026-03-05"]}
VARIANTS = {
    "lists and crosses": {
        "categorical": ["item.tags", "user.segment"],
        "crosses": [["item.brand", "position"], ["item.tags", "user.segment"]],
        "segments": ["item.category"],
    },
    "filter and weight": {
        "filter": "coalesce(user.segment, '') != 'segment 1'",
        "weight": "user.weight",
    },
    "vectors": {"vectors": ["item.embedding"]},
    "only looked-up fields": {"numeric": [], "categorical": ["item.brand"], "derived": {}},
    "ids": {"row_id": "serial", "holdout_fraction": 0.2, "holdout_range": None},
}


def check_against_joined_rows(job, train=scatterfit.train_reference):
    result = train(job)
    expected = scatterfit.train_reference(remove_lookups(job))
    assert result.state == "succeeded", result.reason
    assert (result.model_digest, result.row_count) == (expected.model_digest, expected.row_count)
    assert (result.metrics, result.segment_metrics) == (expected.metrics, expected.segment_metrics)
    return result


def train_on_workers(job):
    return scatterfit.train(job, platform=ToyPlatform())


@pytest.mark.parametrize(
    ("log_format", "table_format"), list(zip(FORMATS, FORMATS[::-1], strict=True))
)
def test_every_format_gives_the_digest_and_the_match_rates_of_duckdb(log_format, table_format):
    joined = write_shop(6000, log_format, table_format)
    result = check_against_joined_rows(create_job())
    for name in LOOKUPS:
        matched_count = len(joined) - joined[f"{name}.id"].null_count
        assert result.lookups[name].matched_row_count == matched_count
        assert result.lookups[name].match_rate == matched_count / len(joined)
    assert result.lookups["user"].keyless_row_count == joined["user_id"].null_count
    assert "lookup item" in format_result(result)


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("variant", VARIANTS)
def test_looked_up_columns_work_like_logged_ones_on_workers(variant, method):
    write_shop()
    training = {"negative_sampling_rate": 0.5}
    job = create_job(method, HOLDOUT | VARIANTS[variant], training=training)
    result = check_against_joined_rows(job, train_on_workers)
    assert {lookup.row_count for lookup in result.lookups.values()} == {result.trained_row_count}


@pytest.mark.parametrize("method", METHODS)
def test_keys_and_times_may_be_derived_on_both_sides(method):
    write_shop()
    logs, users = create_logs(6000), create_users()
    logs = logs.append_column("seconds", logs["time"].cast(pa.int64())).drop_columns("time")
    logs = logs.append_column(
        "sku", pc.binary_join_element_wise("s", logs["item_id"].cast("string"), "-")
    )
    write_files(logs, "raw", "csv")
    write_files(
        users.set_column(1, "seconds", users["updated_at"].cast(pa.int64())), "epochs", "csv"
    )
    job = create_job(method, HOLDOUT)
    expected = scatterfit.train_reference(remove_lookups(job))
    derived = {"time": "to_timestamp(seconds)", "item_key": "split_part(sku, '-', 2)"}
    job["data"] |= {"train": "raw", "derived": FEATURES["derived"] | derived}
    lookups = job["data"]["lookups"]
    lookups["item"]["keys"] = {"item_key": "id"}
    lookups["user"] |= {"input": "epochs", "derived": {"updated_at": derived["time"]}}
    assert train_on_workers(job).model_digest == expected.model_digest


@pytest.mark.parametrize("method", METHODS)
def test_delta_lake_and_iceberg_tables_have_only_their_live_rows(method):
    write_shop()
    write_deltalake("delta", create_items(seed=5))
    write_deltalake("delta", create_items(), mode="overwrite", partition_by=None)
    users = create_users()
    users = users.set_column(1, "updated_at", users["updated_at"].cast(pa.timestamp("us")))
    location = Path("iceberg").absolute().as_uri()
    catalog = HintingCatalog("test", warehouse=location)
    catalog.create_namespace("shop")
    table = catalog.create_table("shop.users", users.schema, location)
    table.append(users.set_column(2, "segment", pa.repeat("stale", len(users))))
    table.overwrite(users)
    job = create_job(method)
    job["data"]["lookups"]["item"]["input"] = "delta"
    job["data"]["lookups"]["user"]["input"] = "iceberg"
    check_against_joined_rows(job, train_on_workers)


def test_tables_and_holdouts_may_be_data_frames():
    joined = write_shop()
    job = create_job(data={"train": create_logs(6000)[:5000], "holdout": joined[5000:]})
    job["data"]["lookups"]["item"]["input"] = create_items()
    job["data"]["lookups"]["user"]["input"] = create_users().to_pandas()
    result = scatterfit.train_reference(job)
    job["data"]["holdout"] = create_logs(6000)[5000:]
    assert scatterfit.train_reference(job).metrics == result.metrics
    job["data"] |= {"train": joined[:5000], "holdout": joined[5000:], "lookups": {}}
    assert scatterfit.train_reference(job).metrics == result.metrics


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_a_holdout_may_have_the_columns_of_one_lookup(file_format, method):
    joined = write_shop(7000)
    shutil.rmtree("logs")
    write_files(create_logs(7000)[:6000], "logs", "parquet")
    write_files(create_logs(7000)[6000:], "raw", file_format)
    names = ["label", "position", "item_id", "user.segment", "user.favorite_category"]
    write_files(joined[6000:].select(names), "supplied", file_format)
    results = [train_on_workers(create_job(method, {"holdout": h})) for h in ("raw", "supplied")]
    assert results[0].metrics == results[1].metrics is not None


def test_tuning_sees_the_looked_up_columns():
    write_shop(60_000)
    job = create_job(
        data={"categorical": ["item.category", "user.favorite_category", "item.brand"]}
    )
    result = check_against_joined_rows(job)
    assert {"item.category", "user.favorite_category"} in map(set, result.tuned.crosses)


def test_a_table_update_does_not_move_rows_into_the_holdout():
    write_shop()
    job = create_job(data={"holdout_fraction": 0.3})
    first = scatterfit.train_reference(job)
    write_files(create_items(seed=1), "items", "parquet")
    second = scatterfit.train_reference(job)
    assert first.model_digest != second.model_digest
    assert (first.row_count, first.positive_count) == (second.row_count, second.positive_count)


@pytest.mark.parametrize("method", METHODS)
def test_a_key_that_matches_almost_nothing_is_refused_before_training(method):
    write_shop()
    items = create_items()
    write_files(
        items.set_column(0, "id", [[f"{key:05}" for key in range(len(items))]]), "items", "parquet"
    )
    job = create_job(method)
    with pytest.raises(InvalidInputError, match=r"lookups.item: only 0 of 6,000 .*item_id = id"):
        scatterfit.plan(job, platform=ToyPlatform())
    job["data"]["lookups"]["item"]["min_match_rate"] = 0
    assert train_on_workers(job).lookups["item"].match_rate == 0


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("price", "cheap", "'cheap'.*'item.price'"),
        ("embedding", [1.0], "'item.embedding'.*length 1"),
    ],
)
def test_an_invalid_value_of_a_table_is_never_skipped(name, value, message, method):
    write_shop()
    rows = create_items().to_pylist()
    rows[1][name] = value
    shutil.rmtree("items")
    Path("items").write_bytes(encode_json_lines(rows))
    job = create_job(method, {"vectors": ["item.embedding"], "max_skipped_row_count": 6000})
    with pytest.raises(InvalidInputError, match=f"^data.lookups.item: .*{message}"):
        scatterfit.train_reference(job)


def train_night(platform, day, method, **data):
    ranges = {"train_range": ["{date-9}", "{date-1}"], "holdout_range": ["{date-1}", "{date}"]}
    job = create_job(
        method, ranges | data, registry={"max_calibration_ratio": 2, "min_row_ratio": 0}
    )
    return scatterfit.train(job | {"date": datetime.date(2026, 3, day)}, platform=platform)


@pytest.mark.parametrize("method", METHODS)
def test_the_next_night_continues_with_changed_tables_and_rewritten_logs(method):
    write_shop(24_000)
    platform = ToyPlatform()
    first = train_night(platform, 4, method)
    shutil.rmtree("logs")
    logs = create_logs(24_000)
    write_files(logs, "logs/compacted", "parquet", 2, 5000)
    write_files(create_items(seed=1), "items", "parquet")
    # The gate needs a column that only the incumbent reads.
    second = train_night(platform, 5, method, numeric=["position"])
    assert second.warm_start_run == first.run_id
    assert second.promotion.is_promoted and second.promotion.is_compared, second.promotion
    assert second.row_count == pc.sum(pc.equal(pc.day(logs["time"]), 3)).as_py()


@pytest.mark.parametrize("method", METHODS)
def test_the_gate_rejects_a_table_that_has_lost_its_rows(method):
    write_shop(24_000)
    platform = ToyPlatform()
    assert train_night(platform, 4, method).promotion.is_promoted
    write_files(create_users()[:60], "users", "parquet", 2)
    failures = " ".join(train_night(platform, 5, method).promotion.failures)
    assert "'data.lookups.user' is missing in" in failures
    assert "'user.segment' is missing in" in failures
    assert "item" not in failures


def test_the_gate_scores_the_incumbent_with_a_vector_that_the_candidate_lacks():
    write_shop(24_000)
    platform = ToyPlatform()
    features = {"categorical": ["user.segment"], "numeric": ["position"], "derived": {}}
    train_night(platform, 4, None, vectors=["item.embedding"], **features)
    promotion = train_night(platform, 5, None, **features).promotion
    assert "incumbent" in " ".join(promotion.failures)


def test_the_gate_does_not_score_the_incumbent_with_a_redefined_column():
    write_shop(24_000)
    platform = ToyPlatform()
    for day, expression in [(4, "id % 17"), (5, "id % 2")]:
        lookups = LOOKUPS | {"item": LOOKUPS["item"] | {"derived": {"maker": expression}}}
        result = train_night(platform, day, None, lookups=lookups, categorical=["item.maker"])
    assert "read data.lookups.item, whose keys or derived" in " ".join(result.promotion.failures)


def test_a_chain_whose_filter_reads_a_table_needs_it_whole():
    write_shop(24_000)
    platform = ToyPlatform()
    lookups = LOOKUPS | {"item": LOOKUPS["item"] | {"max_inspection_mb": 0}}
    train_night(platform, 4, None, lookups=lookups, filter="item.category > 0")
    with pytest.raises(InvalidInputError, match=r"a chain compares .* max_inspection_mb from 0"):
        train_night(platform, 5, None, lookups=lookups, filter="item.category > 1")
