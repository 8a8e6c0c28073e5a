"""Logs whose clicks depend on a catalogue and on versioned users, and DuckDB's join of them."""

import duckdb
import numpy as np
import pyarrow as pa

from tests.preparation.lookups.random_tables import START_TIME, write_files

DAY_SECONDS = 86_400
ITEM_COUNT = 500
USER_COUNT = 2000
LOOKUPS = {
    "item": {"input": "items", "keys": {"item_id": "id"}},
    "user": {"input": "users", "keys": {"user_id": "id"}, "time": "updated_at"},
}
FEATURES = {
    "time": "time",
    "numeric": ["position", "item.price"],
    "categorical": ["item_id", "item.brand", "user.segment", "same_category"],
    "derived": {"same_category": "item.category = user.favorite_category"},
}


def create_times(seconds):
    return pa.array(START_TIME + seconds, pa.timestamp("s"))


def create_items(seed=0):
    """Only the prices depend on `seed`."""
    ids = np.arange(ITEM_COUNT)
    return pa.table(
        {
            "id": ids,
            "price": pa.array(
                np.random.default_rng(seed).lognormal(3, 1, len(ids)), mask=ids % 11 == 0
            ),
            "brand": [f"brand {key % 17}" for key in ids],
            "category": ids % 5,
            "embedding": [None if key % 13 == 0 else [key % 5, key % 17 / 4, 0.5] for key in ids],
            "tags": [[f"tag {tag}" for tag in range(key % 4)] for key in ids],
        }
    )


def create_users(day_count=4):
    """A tenth of the users is unknown, and another tenth appears during the logs."""
    random = np.random.default_rng(1)
    ids = np.arange(USER_COUNT // 10 * 9).repeat(3)
    seconds = random.permutation(day_count * DAY_SECONDS)[: len(ids)]
    seconds[::3] -= day_count * DAY_SECONDS * (ids[::3] % 10 != 9)
    return pa.table(
        {
            "id": ids,
            "updated_at": create_times(seconds),
            "segment": [f"segment {value}" for value in random.integers(6, size=len(ids))],
            "favorite_category": ids % 5,
            "weight": random.choice([0.5, 1.0, 2.0], len(ids)),
        }
    ).take(random.permutation(len(ids)))


def create_logs(row_count, day_count=4):
    """A bot has a tenth of the rows, and a fifth has no user."""
    random = np.random.default_rng(2)
    items = (ITEM_COUNT * 1.05 * random.random(row_count) ** 2).astype(int)
    users = np.where(random.random(row_count) < 0.1, 7, random.integers(USER_COUNT, size=row_count))
    logits = -2.5 + 1.5 * (items % 5 == users % 5) + (items % 17 - 8) / 8
    return pa.table(
        {
            "label": (random.random(row_count) < 1 / (1 + np.exp(-logits))).astype(int),
            "serial": np.arange(row_count),
            "time": create_times(np.sort(random.integers(day_count * DAY_SECONDS, size=row_count))),
            "position": random.integers(10, size=row_count),
            "item_id": items,
            "user_id": pa.array(users, mask=random.random(row_count) < 0.2),
        }
    )


def join_in_duckdb(logs, items, users):
    """Return the rows with a flat column for each column of the tables."""
    connection = duckdb.connect(config={"threads": 1})
    names = []
    for name, table in {"logs": logs, "item": items, "user": users}.items():
        connection.register(f"{name}_table", table)
        names += (
            f'{name}_row.{key} AS "{name}.{key}"' for key in table.schema.names * (name != "logs")
        )
    return connection.sql(
        f"SELECT logs_table.*, {', '.join(names)} FROM logs_table "
        "LEFT JOIN item_table item_row ON item_id = item_row.id "
        "ASOF LEFT JOIN user_table user_row ON user_id = user_row.id AND time >= updated_at "
        "ORDER BY serial"
    ).to_arrow_table()


def write_shop(row_count=6000, log_format="parquet", table_format="parquet"):
    """Write `logs`, `items`, `users` and `joined`, and return the joined rows."""
    logs, items, users = create_logs(row_count), create_items(), create_users()
    joined = join_in_duckdb(logs, items, users)
    write_files(logs, "logs", log_format, 3, 700)
    has_lists = table_format in ("parquet", "jsonl")
    write_files(
        items if has_lists else items.drop_columns(["tags", "embedding"]), "items", table_format
    )
    write_files(users, "users", table_format, 2, 700)
    write_files(joined, "joined", "parquet", 3, 700)
    return joined


def create_job(method=None, data=(), **tables):
    lookups = {name: table | {"method": method} for name, table in LOOKUPS.items()}
    return {
        "data": {"train": "logs", "lookups": lookups} | FEATURES | dict(data),
        "model": {"parameter_count": 50_000} | tables.pop("model", {}),
        "training": {"shard_count": 3, "round_count": 4} | tables.pop("training", {}),
        **tables,
    }


def remove_lookups(job):
    """Return the job on DuckDB's joined rows."""
    return job | {"data": job["data"] | {"train": "joined", "lookups": {}}}
