"""Joins random streams with the product and with DuckDB."""

import asyncio
from pathlib import Path

import duckdb
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.input_files import InputFile
from scatterfit.data.labels.maturity import list_delayed_labels
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.creation import create_join
from scatterfit.preparation.join.local import run_join
from scatterfit.service.submission.inputs import select_inputs
from simulation.streams import WINDOW_SECONDS, create_data_table, create_stream_files

LABEL_NAMES = list(WINDOW_SECONDS)


def write_streams(settings, tables=None):
    for name, data in create_stream_files(settings, tables).items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_bytes(data)


def join_streams(label_names=LABEL_NAMES, shard_count=3, trained_file_count=0, **keys):
    """Return the job's table, its training files and the joined source."""
    job = load_job({"data": create_data_table("", label_names) | keys, "model": {"type": "deepfm"}})
    files = asyncio.run(select_inputs(job, None)).train
    event_files = {
        name: [
            InputFile(str(path), path.stat().st_size) for path in sorted(Path(name).rglob("*.*"))
        ]
        for name in job.data.events
    }
    join = create_join(job.data, sorted(files, key=lambda f: f.name), event_files, LocalStorage())
    join = replace(join, trained_file_count=trained_file_count)
    join = replace(join, delayed_labels=dict.fromkeys(list_delayed_labels(job.data), ()))
    return job.data, files, run_join(join, job.data, files, LocalStorage(), shard_count, 1)


def join_in_duckdb(tables, condition="true", conversion_condition="true"):
    """Return a connection with the table `joined`, and each stream's events as `NAME_events`."""
    connection = duckdb.connect(config={"threads": 1})
    connection.register("records", tables["rows"])
    connection.execute(
        f"CREATE TABLE joined AS FROM records WHERE {condition} "
        "QUALIFY id IS NULL OR row_number() OVER (PARTITION BY id ORDER BY time, serial) = 1"
    )
    for name, label_condition in zip(LABEL_NAMES, ["true", conversion_condition], strict=True):
        lower, upper = (10**6 * seconds for seconds in WINDOW_SECONDS[name])
        match = f"e.id = r.id AND e.time - r.time BETWEEN {lower} AND {upper} AND {label_condition}"
        connection.register("stream", tables[name])
        connection.execute(
            f"CREATE TABLE {name}_events AS "
            f"SELECT time, EXISTS (FROM joined r WHERE {match}) AS is_matched FROM stream e; "
            "CREATE OR REPLACE TABLE joined AS "
            f"SELECT *, EXISTS (FROM stream e WHERE {match}) AS {name} FROM joined r"
        )
    return connection
