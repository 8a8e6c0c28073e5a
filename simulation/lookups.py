"""Random lookup tables for the logs of a random job."""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random
from typing import Any

import pyarrow as pa

from simulation.streams import FILE_FORMATS, encode_table

VERSION_COUNT = 3


@dataclass(frozen=True)
class TableSettings:
    seed: int
    has_versions: bool
    """Whether the table `user` has them. `item` has none."""


def create_table_files(
    settings: TableSettings, keys: Sequence[str], time_range: range
) -> dict[str, bytes]:
    """Return `item/part-N` and `user/part-N`, which have most of `keys`. Times are microseconds."""
    random = Random(settings.seed)
    files = {}
    for name in ("item", "user"):
        version_count = VERSION_COUNT if name == "user" and settings.has_versions else 1
        ids = [key for key in keys if random.random() < 0.8 or key == keys[0]] * version_count
        random.shuffle(ids)
        # Half of the versions precede all rows, and those have many equal times.
        times = [random.choice([time_range.start - 1, random.choice(time_range)]) for _ in ids]
        columns = {
            "id": ids,
            "updated_at": pa.array(times, pa.timestamp("us")),
            "price": [random.choice([None, round(random.lognormvariate(2, 1), 2)]) for _ in ids],
            "group": [random.choice([None, "a", "b", "c d"]) for _ in ids],
        }
        table = pa.table(columns)
        for index, part in enumerate([table[: len(ids) // 3], table[len(ids) // 3 :]]):
            file_format = random.choice(FILE_FORMATS)
            files[f"{name}/part-{index}.{file_format}"] = encode_table(part, file_format, random)
    return files


def draw_lookups(
    random: Random, data: dict[str, Any], key_names: Sequence[str], prefix: str
) -> dict[str, Any]:
    """Return `data` with both tables, whose keys are the two columns `key_names`."""
    methods = [{}, {"method": "broadcast"}, {"method": "exchange"}, {"method": "exchange"}]
    lookups: dict[str, dict[str, Any]] = {
        name: {"input": prefix + name, "keys": {key: "id"}, **random.choice(methods)}
        for name, key in zip(("item", "user"), key_names, strict=True)
    }
    if "time" in data:
        lookups["user"] |= {"time": "updated_at", "delay_seconds": random.choice([0, 600])}
    data = data | {
        "lookups": lookups,
        "numeric": [*data["numeric"], "item.price"],
        "categorical": [*data["categorical"], "user.group"],
        "derived": dict(data.get("derived", {})),
    }
    if random.random() < 0.5:
        data["derived"]["same_group"] = 'item."group" = user."group"'
        data["categorical"].append("same_group")
    if random.random() < 0.3:
        data["categorical"].append("letters")
        data["derived"]["letters"] = "string_split(user.\"group\", ' ')"
    if random.random() < 0.3:
        data["crosses"] = [*data.get("crosses", []), ["item.group", data["categorical"][0]]]
    if random.random() < 0.2 and "weight" not in data:
        data["derived"]["group_weight"] = "CASE WHEN user.\"group\" = 'a' THEN 2 ELSE 1 END"
        data["weight"] = "group_weight"
    if random.random() < 0.2 and "filter" not in data:
        data["filter"] = "coalesce(item.\"group\", '') != 'b'"
        if "row_id" in data:  # The join cannot read an exchanged table.
            lookups["item"].pop("method", None)
    if random.random() < 0.3:
        lookups["item"]["derived"] = {"embedding": "[coalesce(price::DOUBLE, 0), 1, 0.5]"}
        data["vectors"] = ["item.embedding"]
    return data
