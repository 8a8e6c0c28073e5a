"""Draws the settings of a job and of its logs, for the simulation and for real processes.

tests/simulation/test_random_jobs.py fails if a key of the job file is neither drawn nor excluded.
"""

import dataclasses
import datetime
import math
from pathlib import Path
from random import Random
from typing import Any, NamedTuple, get_args

from scatterfit.config.data import Format, Quoting
from scatterfit.synthetic.workload import Workload
from simulation.logs import LIST_COLUMN, STREAM_KEY_COUNT, TIME_COLUMN, Compression, LogSettings
from simulation.lookups import TableSettings, draw_lookups
from simulation.streams import KEY_KINDS, StreamSettings, create_data_table

TORCH_TYPES = ("dcn", "torch")
DEEPFM_PROBABILITY = 0.25
RAMPED_PROBABILITY = 0.5
TIME_PROBABILITY = 0.4
JOIN_PROBABILITY = 0.25
LOOKUP_PROBABILITY = 0.3
VECTOR_PROBABILITY = 0.3
ROW_DIGEST = "md5(concat(c0, c1, c2, c3, c4))"
"""A SQL expression that varies in every file, whereas one column can be constant in a small one."""
Table = dict[str, Any]
REPOSITORY_DIRECTORY = str(Path(__file__).parents[1])


class RandomJob(NamedTuple):
    tables: Table
    """A job file without the fleet, the limits and the emulator."""
    logs: LogSettings


def draw_job(
    random: Random, shard_count: int, round_count: int, row_count: int, input_prefix: str = ""
) -> RandomJob:
    """Return a valid job. `input_prefix` precedes the paths of `create_log_files`."""
    logs = _draw_logs(random, row_count)
    # A generator of its own keeps the other draws of recorded seeds.
    time_random = Random(hash(random.getstate()[1]))
    logs = dataclasses.replace(
        logs, has_time=logs.format != "criteo" and time_random.random() < TIME_PROBABILITY
    )
    model = _draw_model(random)
    epoch_count = random.choice([1, random.randint(1, round_count)])
    training = {
        "shard_count": shard_count,
        "round_count": round_count,
        "epoch_count": epoch_count,
        "encoding": random.choice(["quantized", "float32"]),
        "seed": random.randrange(2**31),
        **_draw_training(random, model["type"]),
    }
    tables = {
        "name": random.choice(["job", "clicks.v2", "A_b-3"]),
        "data": (data := _draw_data(random, logs, input_prefix)),
        "model": model,
        "training": training,
        **draw_optional_keys(random, date=[datetime.date(2024, 2, 29)]),
        **draw_optional_keys(Random(f"hour {training['seed']}"), hour=[13]),
    }
    if logs.has_time:
        data |= _draw_time(time_random, data)
    if data.get("holdout_fraction") and data.get("shuffle") is not False:
        training["epoch_count"] = math.gcd(epoch_count, round_count)
    is_ramped = Random(f"schedule {training['seed']}").random() < RAMPED_PROBABILITY
    if is_ramped and training.get("schedule") == "strided":
        training["schedule"] = "ramped"
    if model["type"] == "fm" and Random(training["seed"]).random() < DEEPFM_PROBABILITY:
        _add_network(model, training)
    join_random = Random(f"{training['seed']}/join")
    if model["type"] != "torch" and join_random.random() < JOIN_PROBABILITY:
        streams = StreamSettings(training["seed"], row_count, join_random.choice(KEY_KINDS))
        logs = dataclasses.replace(logs, streams=streams)
        tables["data"] = _draw_join(join_random, model["type"], input_prefix)
        training["epoch_count"] = math.gcd(epoch_count, round_count)
    lookup_random = Random(f"{training['seed']}/lookups")
    if "categorical" in tables["data"] and lookup_random.random() < LOOKUP_PROBABILITY:
        tables["data"] = _add_lookups(lookup_random, tables["data"], logs, input_prefix)
        has_versions = "time" in tables["data"]
        logs = dataclasses.replace(logs, tables=TableSettings(training["seed"], has_versions))
    vector_random = Random(f"{training['seed']}/vectors")
    if "categorical" in tables["data"] and vector_random.random() < VECTOR_PROBABILITY:
        _add_vectors(vector_random, tables["data"], logs.streams is not None)
    return RandomJob(tables, logs)


def _add_vectors(random: Random, data: Table, has_streams: bool) -> None:
    """Derive one or two vectors, which some rows lack, so that every format can have them."""
    digest = "md5(serial::VARCHAR)" if has_streams else ROW_DIGEST
    derived = {}
    for index in range(random.randint(1, 2)):
        offsets = range(2 + index, 2 + index + random.choice([1, 3, 9]))
        elements = ", ".join(f"ascii(substr(digest, {offset}, 1)) / 64" for offset in offsets)
        derived[f"vector{index}"] = f"CASE WHEN digest < 'e' THEN [{elements}] END"
    data["vectors"] = [*data.get("vectors", []), *derived]
    data["derived"] = data.get("derived", {}) | {"digest": digest} | derived


def _add_lookups(random: Random, data: Table, logs: LogSettings, input_prefix: str) -> Table:
    if logs.streams is None:
        return draw_lookups(random, data, ["c0", "c1"], input_prefix)
    derived = data.get("derived", {}) | {"user_id": f"serial * serial % {STREAM_KEY_COUNT + 7}"}
    return draw_lookups(random, data | {"derived": derived}, ["site", "user_id"], input_prefix)


def _draw_join(random: Random, model_type: str, input_prefix: str) -> Table:
    """Return the `[data]` table of a job with `row_id`. `viewed` is a label column."""
    label_lists = [["clicked"], ["converted"], ["viewed"]]
    if model_type == "deepfm":
        label_lists = [["clicked", "converted"], ["viewed", "converted"]]
    names = random.choice(label_lists)
    data = create_data_table(input_prefix, names) | {"holdout": []}
    if len(names) > 1:
        data |= draw_optional_keys(random, conditional_labels=[{names[1]: names[0]}])
    holdouts = [{}, {"holdout_fraction": 0.2}, {"holdout_range": ["2026-03-03", "2026-03-04"]}]
    data |= random.choice(holdouts)
    data |= draw_optional_keys(
        random, shuffle=[True, False], filter=["serial % 7 > 0"], serving_values=[{"site": 1}]
    )
    if "conditional_labels" in data:
        # The default cutoff is a day after the last row, which leaves hardly any row open.
        data |= draw_optional_keys(random, label_cutoff=["2026-03-04"])
        data["events"]["converted"] |= draw_optional_keys(random, lateness_seconds=[0, 3600])
    return data


def _add_network(model: Table, training: Table) -> None:
    """Turn an `fm` job into a `deepfm` job, which keeps the other draws of recorded seeds."""
    model |= {"type": "deepfm", "arguments": {"hidden_widths": [model.pop("rank", 20), 4]}}
    for key in ("l2_regularization", "negative_sampling_rate"):
        training.pop(key, None)


def draw_optional_keys(random: Random, **choices: list[Any]) -> Table:
    """Give each key one of its values, or leave it to its default with probability 0.5."""
    return {key: random.choice(values) for key, values in choices.items() if random.random() < 0.5}


def _draw_logs(random: Random, row_count: int) -> LogSettings:
    workload = Workload(
        seed=random.randrange(4),  # Each workload's distribution is built once per process.
        numeric_field_count=random.choice([0, 13]),
        categorical_field_count=random.choice([5, 26]),
        click_rate=0.2,
        drift=random.choice([0, 0.5]),
        row_order=random.choice(["time", "campaign"]),
    )
    return LogSettings(
        workload=workload,
        row_count=row_count,
        file_count=random.choice([1, 2, 5]),
        format=random.choice(get_args(Format)),
        compression=random.choice(["none", *get_args(Compression)]),
        label_name=random.choice(["label", "clicked"]),
        is_sorted_by_label=random.random() < 0.15,
        malformed_row_count=random.choice([0, 0, 2]),
        has_header=random.random() < 0.7,
    )


def _draw_data(random: Random, logs: LogSettings, input_prefix: str) -> Table:
    paths = [f"{input_prefix}train/part-{index}" for index in range(logs.file_count)]
    data = {
        "train": random.choice([f"{input_prefix}train", f"{input_prefix}train/part-*", paths]),
        "holdout": f"{input_prefix}holdout" if random.random() < 0.8 else [],
        "max_skipped_row_count": logs.malformed_row_count,
        **draw_optional_keys(random, format=[logs.format], shuffle=[True, True, False]),
    }
    if not data["holdout"]:
        data |= draw_optional_keys(random, holdout_fraction=[0.1, 0.5])
    if logs.format == "criteo":
        return data | {
            "numeric_field_count": logs.workload.numeric_field_count,
            "categorical_field_count": logs.workload.categorical_field_count,
        }
    numeric, categorical = logs.list_column_names()
    if logs.format in ("csv", "tsv"):
        data["quoting"] = random.choice(get_args(Quoting))
        data |= draw_optional_keys(random, delimiter=["," if logs.format == "csv" else "\t"])
        if not logs.has_header:
            data["column_names"] = [logs.label_name, *numeric, *categorical]
    data |= {
        "label": logs.label_name,
        "numeric": random.sample(numeric, random.randint(0, len(numeric))),
        "categorical": random.sample(categorical, random.randint(3, len(categorical))),
    }
    # Plain columns of text have a parser of their own, which must also be drawn often.
    return data | (
        _draw_features(random, logs, data["categorical"]) if random.random() < 0.6 else {}
    )


def _draw_time(random: Random, data: Table) -> Table:
    """Return the further keys of `data` for logs with `TIME_COLUMN`."""
    ranges = [["2024-02-20", "2024-02-27"], ["2024-02-01", "2024-02-26T18:30:00+02:00"]]
    keys = {"time": TIME_COLUMN, **draw_optional_keys(random, train_range=ranges)}
    if not (data["holdout"] or "holdout_fraction" in data):
        keys |= draw_optional_keys(random, holdout_range=[["2024-02-27", "2024-02-28"]])
    keys |= draw_optional_keys(random, label_delay_seconds=[0, 3600, 2 * 86_400])
    if "label_delay_seconds" in keys:
        keys |= draw_optional_keys(random, label_cutoff=["2024-02-27T12:00:00Z", "2024-03-05"])
    if "column_names" in data:
        keys["column_names"] = [*data["column_names"], TIME_COLUMN]
    return keys


def _draw_features(random: Random, logs: LogSettings, categorical: list[str]) -> Table:
    """Return the keys of `[data]` that go beyond one stored column per feature."""
    names = ["c2"]
    if logs.format in ("jsonl", "parquet"):
        names.append(LIST_COLUMN)
    features = draw_optional_keys(
        random,
        crosses=[[["c0", name]] for name in names],
        segments=[["c0"], ["c3", "c4"]],
        optional_columns=[["absent"]],
        filter=[f"{logs.label_name} = 1 OR {ROW_DIGEST} > '4'"],
        weight=["weight"],
    )
    added_names = [*names[1:], *features.get("optional_columns", [])]
    derived = {}
    if "weight" in features:
        derived["weight"] = f"strpos('0123456789abcdef', right({ROW_DIGEST}, 1)) // 2 / 2"
    if random.random() < 0.5:
        derived["prefix"] = "left(c4, 1)"
        added_names.append("prefix")
        features |= draw_optional_keys(random, column_types=[{"c4": "verbatim"}])
    return features | {"derived": derived, "categorical": [*categorical, *added_names]}


def _draw_model(random: Random) -> Table:
    model_type = random.choice(["fm", "fm", "fm", "fm", "linear", "linear", "dcn", "torch"])
    if model_type == "torch":
        task = random.choice(["binary", "multiclass", "regression"])
        return {
            "type": model_type,
            "builder": "simulation.builder:build_model",
            "import_directory": REPOSITORY_DIRECTORY,
            "task": task,
            "arguments": {"task": task, "width": random.choice([1, 4])},
        }
    model = {"type": model_type, **draw_optional_keys(random, parameter_count=[2000, 40_000])}
    if model_type == "fm":  # A generator of its own keeps the other draws of recorded seeds.
        model |= draw_optional_keys(Random(hash(random.getstate()[1])), rank=[2, 16])
    if model_type == "dcn":
        model["arguments"] = draw_optional_keys(
            random, embedding_width=[2], cross_layer_count=[2], cross_rank=[4], hidden_widths=[[8]]
        )
    return model


def _draw_training(random: Random, model_type: str) -> Table:
    """Return the keys that depend on the model's type. The step sizes are small enough to learn."""
    choices: dict[str, list[Any]] = {"schedule": ["equal", "strided"]}
    if model_type in TORCH_TYPES:
        choices["batch_size"] = [16, 100]
        choices["dense_learning_rate"] = [0.0005, 0.003]
        choices["embedding_learning_rate"] = [0.01, 0.1]
    else:
        choices["linear_learning_rate"] = [0.01, 0.05]
        choices["l2_regularization"] = [1e-6, 1e-3]
        choices["negative_sampling_rate"] = [0.2, 0.7]
        choices["divergence_check_fraction"] = [0.0, 0.5]
        choices["pilot_fraction"] = [0.01, 0.3]
    if model_type == "fm":
        choices["factor_learning_rate"] = [0.005, 0.02]
    return draw_optional_keys(random, **choices)
