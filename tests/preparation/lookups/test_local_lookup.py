import datetime

import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.config.features import FeatureSpec
from scatterfit.config.job import load_job
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.tables import iterate_table_batches
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.preparation.lookups.loading import load_table
from scatterfit.preparation.lookups.sources import BroadcastSource
from tests.preparation.lookups.random_tables import FORMATS, RandomCase, create_times, write_files

USERS = pa.table({"id": [1, 1, 2], "updated_at": create_times([0, 10, 5]), "serial": [1, 2, 3]})
LOOKUP = {"input": "table", "keys": {"key": "id"}, "time": "updated_at"}


def create_config(data):
    """Each batch then has the looked-up values as an observation."""
    config = load_job({"data": data}).data
    return replace(config, features=FeatureSpec(fields=(), kept_names=("user.serial",)))


def create_user_config(**keys):
    data = {"train": "logs", "time": "time", "categorical": ["user.serial"]}
    return create_config(data | {"lookups": {"user": LOOKUP | keys}})


def collect_serials(batches, name="user.serial"):
    observations = (item for batch in batches for item in batch.observations)
    parts = [item[name] for item in observations if isinstance(item, pa.RecordBatch)]
    return [value and int(value) for part in parts for value in part.to_pylist()]


def read_serials(config, logs, tables, is_prediction=True):
    source = BroadcastSource(LocalStorage(), config, tables)
    reader = RangeReader(logs, RowRequest(config, get_columns(config), is_prediction), source)
    return collect_serials(b for part in list_whole_ranges(logs) for b in reader.read_range(part))


def load_users(table, file_format="parquet", **keys):
    files = write_files(table, "table", file_format)
    return load_table("user", create_user_config(**keys), files, LocalStorage())


@pytest.mark.parametrize("seed", range(60))
def test_rows_get_the_versions_of_an_asof_join(seed):
    case = RandomCase(seed)
    logs, table = case.write_inputs()
    config = create_config(case.create_data_table())
    assert read_serials(config, logs, {"user": table}, seed % 2 == 0) == case.join_in_duckdb()


def test_a_version_does_not_reach_a_row_that_is_a_nanosecond_earlier():
    times = pa.array([10**18 + 1, 10**18 + 2], pa.timestamp("ns"))
    table = load_users(pa.table({"id": [1, 1], "updated_at": times, "serial": [1, 2]}))
    rows = pa.array([10**18, 10**18 + 1, 10**18 + 2], pa.timestamp("ns"))
    assert table.find_rows([pa.array([1, 1, 1])], rows).tolist() == [-1, 0, 1]


def test_sentinel_dates_keep_their_order():
    times = [datetime.datetime(1, 1, 1), datetime.datetime(9999, 12, 31)]
    table = pa.table({"id": [1, 1], "updated_at": times, "serial": [1, 2]})
    rows = load_users(table, delay_seconds=60).find_rows([pa.array([1])], create_times([0]))
    assert rows.tolist() == [0]


def test_daily_snapshots_have_their_time_in_the_directory():
    files = [
        *write_files(pa.table({"id": [1], "serial": [1]}), "table/dt=20260301", "parquet"),
        *write_files(pa.table({"id": [1], "serial": ["2"]}), "table/dt=20260302", "csv"),
    ]
    rows = pa.table({"key": [1, 1, 1], "time": create_times([-1, 86_399, 86_400])})
    logs = write_files(rows, "logs", "parquet")
    assert read_serials(create_user_config(time="dt"), logs, {"user": files}) == [None, 1, 2]


@pytest.mark.parametrize("file_format", FORMATS)
def test_rows_to_predict_may_lack_the_time_or_have_the_columns(file_format):
    config = create_user_config()
    tables = {"user": write_files(USERS, "table", "parquet")}
    untimed = write_files(pa.table({"key": [1, 3], "other": [0, 0]}), "untimed", file_format)
    assert read_serials(config, untimed, tables) == [2, None]
    supplied = write_files(pa.table({"user.serial": [7], "other": [0]}), "supplied", file_format)
    assert read_serials(config, supplied, tables) == read_serials(config, supplied, {}) == [7]
    with pytest.raises(InvalidInputError, match="needs the lookup 'user'"):
        read_serials(config, untimed, {})


def test_a_frame_is_joined_or_has_a_struct():
    config = create_user_config()
    columns = get_columns(config)._replace(lookup_tables={"user": load_users(USERS)})
    rows = pa.table({"key": [1, 2], "time": create_times([9, 4])})
    assert collect_serials(iterate_table_batches(rows, config, columns)) == [1, None]
    rows = pa.table({"user": [{"serial": 7}, None]})
    assert collect_serials(iterate_table_batches(rows, config, columns)) == [7, None]


def test_a_snapshot_has_only_the_latest_versions():
    files = write_files(USERS, "table", "parquet")
    table = load_table("user", create_user_config(), files, LocalStorage(), keeps_only_latest=True)
    indices = table.find_rows([pa.array(["2", "3", "1"])])
    assert table.take_columns(indices)["serial"].to_pylist() == [3, None, 2]
    assert len(table.versions) == 2


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("table", "keys", "message"),
    [
        (USERS, {"time": None}, "the key id = '?1'? occurs more than once"),
        (USERS.drop_columns("serial"), {}, "'serial'"),
        (USERS.drop_columns("id"), {}, "'id'"),
        (USERS[:0], {}, "the table is empty"),
        (USERS.set_column(1, "updated_at", [["2026-03-01", "x", ""]]), {}, "has the value 'x'"),
        (USERS.set_column(1, "updated_at", [[1, 2, 3]]), {"delay_seconds": 1}, "plain numbers"),
    ],
)
def test_an_invalid_table_is_refused(table, keys, message, file_format):
    with pytest.raises(InvalidInputError, match=f"^data.lookups.user: .*{message}"):
        load_users(table, file_format, **keys)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"time": create_times([0]), "user": [1]}, "collides with the logged column 'user'"),
        ({"time": [1_772_323_200]}, "has plain numbers, but data.lookups.user.time has dates"),
        ({}, "no column is named 'time'"),
    ],
)
def test_invalid_training_rows_are_refused(columns, message):
    logs = write_files(pa.table({"label": [1], "key": [1]} | columns), "logs", "parquet")
    tables = {"user": write_files(USERS, "table", "parquet")}
    with pytest.raises(InvalidInputError, match=message):
        read_serials(create_user_config(), logs, tables, is_prediction=False)


@pytest.mark.parametrize(
    ("version_time", "row_time"),
    [(20_260_301, 1_772_323_200), (1_772_323_200, 1_772_323_200_000), (2 * 10**15, 2 * 10**18)],
)
def test_rows_whose_numbers_have_a_finer_unit_are_refused(version_time, row_time):
    users = USERS.set_column(1, "updated_at", [[version_time] * 3])
    tables = {"user": write_files(users, "table", "parquet")}

    def read_rows(time, name):
        logs = write_files(pa.table({"label": [1], "key": [1], "time": [time]}), name, "parquet")
        return read_serials(create_user_config(), logs, tables, is_prediction=False)

    read_rows(2 * version_time, "same_unit")
    with pytest.raises(InvalidInputError, match=r"beyond all times of data\.lookups\.user\.time"):
        read_rows(row_time, "finer_unit")


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ({"time": None}, "time needs data.time"),
        (
            {
                "categorical": ["user.a"],
                "holdout_fraction": 0.2,
                "weight": "w",
                "weight_kind": "count",
            },
            "add 'key' to data.categorical",
        ),
        ({"time": "user.updated_at"}, "must not depend on data.lookups.user"),
        ({"categorical": ["user"]}, "whose columns are user.COLUMN"),
        ({"derived": {"key": "user.serial + 1"}}, "collides with the rows' column 'key'"),
    ],
)
def test_an_invalid_job_is_refused(data, message):
    job = {"train": "logs", "time": "time", "categorical": ["a"], "lookups": {"user": LOOKUP}}
    with pytest.raises(InvalidJobError, match=message):
        load_job({"data": job | data})


@pytest.mark.parametrize("file_format", FORMATS)
def test_the_key_na_is_not_missing(file_format):
    table = pa.table({"id": ["NA", "EU", "NULL"], "serial": [1, 2, 3]})
    table = load_users(table, file_format, time=None)
    keys = pa.array(["EU", "NA", "NULL", None])
    for array in (keys, keys.dictionary_encode(), keys.cast(pa.string_view())):
        assert table.find_rows([array]).tolist() == [1, 0, -1, -1]
