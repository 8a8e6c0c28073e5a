"""An unfinished run of kernel version 6 never continues with readers that may give other values."""

import asyncio
import re
from pathlib import Path

import pyarrow as pa
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.errors import InvalidJobError, WorkerImageError
from scatterfit.protocol.changed_readers import has_changed_reader
from scatterfit.protocol.replay import Replay
from scatterfit.service.connection import Connection
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.service.submission.preparation import submit_job
from scatterfit.worker.startup import _check_kernel_version
from tests.nightly.idle_nights import IdlePlatform
from tests.released.archive import open_released_store
from tests.released.stream_store import DATES, NIGHTLY_JOB
from tests.released.test_stream_store import EXPECTED, RELEASE
from tests.service.idle_runs import RecordingLauncher

ROWS = [
    {"label": int(i % 5 == 0), "id": i, "ad": i % 7, "price": i / 7, "query": "ab" * (1 + i % 3)}
    for i in range(600)
]
CASES = [
    ("csv", {}, False),
    ("csv", {"filter": "ad > 0"}, False),
    ("csv", {"filter": "length(query) > 2"}, True),
    ("csv", {"filter": "price > 1"}, True),
    ("csv", {"categorical": ["ad", "site"]}, False),
    ("csv", {"row_id": "id", "holdout_fraction": 0.2}, True),
    ("jsonl", {"filter": "length(query) > 2"}, False),
    ("jsonl", {"filter": "price > 1"}, True),
    ("jsonl", {"categorical": ["ad", "site"]}, True),
    ("jsonl", {"categorical": ["ad", "page.kind"]}, False),
    ("jsonl", {"categorical": ["ad", "page.site.size"]}, True),
    ("parquet", {"filter": "price > 1 AND length(query) > 2"}, False),
    ("parquet", {"filter": "list_has_any(tags, ['ab'])"}, True),
    ("parquet", {"categorical": ["ad", "items.first.size"]}, True),
]


def submit_earlier_run(file_format, keys, monkeypatch):
    path = Path(f"logs/site=a/part.{file_format}")
    path.parent.mkdir(parents=True)
    table = pa.Table.from_pylist(ROWS)
    if file_format == "csv":
        csv.write_csv(table, path)
    elif file_format == "jsonl":
        pages = [{"kind": row["ad"], "site": {"size": row["ad"]}} for row in ROWS]
        table.to_pandas().assign(page=pages).to_json(path, orient="records", lines=True)
    else:
        map_type = pa.map_(pa.string(), pa.struct({"size": pa.int64()}))
        items = pa.array([[("first", {"size": row["ad"]})] for row in ROWS], map_type)
        table = table.append_column("tags", [[[row["query"]] for row in ROWS]])
        parquet.write_table(table.append_column("items", items), path)
    monkeypatch.setattr("scatterfit.service.submission.start.KERNEL_VERSION", 6)
    data = {"train": "logs", "categorical": ["ad"]} | keys
    job = load_job({"data": data, "model": {"type": "linear"}, "training": {"tune": False}})
    return asyncio.run(submit_job(Connection(IdlePlatform()), job))


@pytest.mark.parametrize(("file_format", "keys", "is_changed"), CASES)
def test_only_a_run_with_a_changed_reader_is_refused(file_format, keys, is_changed, monkeypatch):
    run = submit_earlier_run(file_format, keys, monkeypatch)
    assert has_changed_reader(run.spec) == is_changed
    asyncio.run(cancel_run(RecordingLauncher(), run))
    repair = Replay(first_round_index=1, last_round_index=1, generation=1, follows_success=True)
    asyncio.run(_check_kernel_version(run, repair))
    if not is_changed:
        asyncio.run(_check_kernel_version(run, None))
        assert asyncio.run(resume_run(RecordingLauncher(), run)).state == "running"
        return
    with pytest.raises(WorkerImageError, match="needs kernel version 6"):
        asyncio.run(_check_kernel_version(run, None))
    with pytest.raises(InvalidJobError, match=r"other values\. Train its job again"):
        asyncio.run(resume_run(RecordingLauncher(), run))


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="the spec has no values")
def test_run_resumes_if_the_changed_reader_gives_the_same_values(monkeypatch):
    """No `query` has spaces, so the correction does not affect these rows."""
    run = submit_earlier_run("csv", {"filter": "length(query) > 2"}, monkeypatch)
    asyncio.run(cancel_run(RecordingLauncher(), run))
    assert asyncio.run(resume_run(RecordingLauncher(), run)).state == "running"


def test_refusal_names_a_warm_start_that_works_between_checkpoints(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.changed_readers._has_changed_reader", lambda _: True)
    run_id = EXPECTED["unfinished_run"]
    with open_released_store(tmp_path / "emulator", RELEASE) as platform:
        with pytest.raises(InvalidJobError, match=f'warm_start_run = "{run_id}"') as error:
            scatterfit.resume(run_id, platform=platform)
        version = int(re.findall(r"warm_start_version = (\d+)", str(error.value))[0])
        job = NIGHTLY_JOB | {"name": "unfinished", "registry": None}
        job |= {"warm_start_run": run_id, "warm_start_version": version}
        result = scatterfit.train(scatterfit.load_job(job, DATES[0]), platform=platform)
    assert (result.state, result.warm_start_run) == ("succeeded", run_id), result.reason
