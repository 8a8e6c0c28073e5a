"""`score` writes each row once, with the bits of `predict`."""

import asyncio
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

import scatterfit
from scatterfit.config.faults import FaultRule
from scatterfit.core.input_files import InputFile
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError, InvalidJobError, ScatterfitError
from scatterfit.protocol.scoring import ScoringSpec, list_output
from scatterfit.service.connection import Connection
from scatterfit.service.serving import score_planning
from scatterfit.storage.interface import Location
from tests import streams
from tests.jobs import run_command, run_json_command
from tests.released.sample_store import EMULATOR
from tests.service.serving.logs import (
    BUCKET,
    export_model,
    force_table_shards,
    generate_rows,
    upload_files,
)


def read_objects(platform, prefix):
    async def read_all(client):
        infos = await list_output(client, Location(BUCKET, f"{prefix}/"))
        return {name: await client.get(Location(BUCKET, info.key)) for name, info in infos.items()}

    return asyncio.run(read_all(Connection(platform).client))


@given(st.lists(st.integers(1, 500), min_size=1, max_size=20), st.integers(1, 40))
def test_shards_cover_each_byte_once(sizes, shard_count):
    files = [InputFile(str(index), size) for index, size in enumerate(sizes)]
    offsets = score_planning.divide_files(files, shard_count)
    spec = ScoringSpec(
        model_digest="", output="", prefix=None, shard_offsets=offsets, schema=b"", part_row_count=1
    )
    ranges = [part for index in range(len(offsets) - 1) for part in spec.list_ranges(files, index)]
    covered = [(index, offset) for index, start, end in ranges for offset in range(start, end)]
    assert covered == [(index, at) for index, size in enumerate(sizes) for at in range(size)]
    assert len(offsets) <= shard_count + 1


def test_command_scores_all_text_formats_into_a_directory_under_chaos(tmp_path):
    data = {"derived": {"suffix": "right(site, 3)"}, "categorical": ["ad", "suffix"]}
    model = export_model(tmp_path / "model", data | {"filter": "price > 50"})
    rows = generate_rows(9000, 1)
    rows[:3000].to_csv(tmp_path / "0.csv")
    rows[3000:6000].to_json(tmp_path / "1.jsonl", orient="records", lines=True)
    rows[6000:].drop(columns="label").to_csv(tmp_path / "2.tsv.gz", sep="\t")
    kept_names = ["id", "site", "suffix", "ad"]
    result = run_json_command(
        tmp_path,
        *("score", "model", "?.*", "--output", "scores"),
        *(f"--keep-column={name}" for name in kept_names),
        *("--set", "workers.count=4", "--set", "emulator.faults=chaos"),
    )
    assert (result["state"], result["row_count"]) == ("succeeded", 9000)
    expected = rows.assign(suffix=rows.site.str[-3:])[kept_names].astype(str).to_dict("list")
    expected["prediction"] = model.predict(rows).tolist()
    assert pq.read_table(tmp_path / "scores").to_pydict() == expected
    index = json.loads((tmp_path / "scores/_SUCCESS").read_text())
    assert {path.name for path in (tmp_path / "scores").iterdir()} == {*index["files"], "_SUCCESS"}
    assert run_command(tmp_path, "list").stdout.split()[-4:] == [
        "succeeded",
        "scoring",
        "9,000",
        "-",
    ]


def test_url_has_each_row_once_under_chaos(tmp_path, model_directory):
    rows = generate_rows(3000, 1)
    rows.to_parquet("rows.parquet", row_group_size=500)
    # The preset selects only the keys of runs, and only ANY matches the multipart upload of a part.
    rules = (
        FaultRule(fault="corrupt_upload", method="ANY", key="^chaos/part-"),
        FaultRule(fault="reset", method="ANY", key="^chaos/part-", timing="after", count=2),
    )
    config = replace(EMULATOR, faults="chaos", rules=rules)
    with open_local_emulator(tmp_path / "emulator", config) as platform:
        arguments = model_directory, "rows.parquet", f"s3://{BUCKET}/chaos"
        result = scatterfit.score(
            *arguments, keep_columns=["id"], overrides={"workers.count": 2}, platform=platform
        )
    # `read_objects` verifies no checksum, so it must not meet the preset's `corrupt_body`.
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        objects = read_objects(platform, "chaos")
    assert (result.state, result.row_count) == ("succeeded", 3000)
    names = list(json.loads(bytes(objects["_SUCCESS"]))["files"])
    assert list(objects) == ["_RUN", "_SUCCESS", *names]
    scores = pa.concat_tables(pq.read_table(pa.py_buffer(objects[name])) for name in names)
    predictions = scatterfit.load_model(model_directory).predict(rows)
    assert scores.to_pydict() == {"id": rows.id.tolist(), "prediction": predictions.tolist()}
    entries = map(json.loads, (tmp_path / "emulator/store/faults.jsonl").read_text().splitlines())
    assert {0, 1} <= {entry["rule_index"] for entry in entries if entry["event"] == "injected"}


def test_sharded_heads_are_scored_from_urls_to_a_url(platform, monkeypatch):
    force_table_shards(monkeypatch)
    monkeypatch.setattr(score_planning, "PART_SIZE", 30_000)
    labels = ["clicked", "converted"]
    data = {"train": streams.generate_rows(4000), "label": labels, "categorical": streams.FEATURES}
    model_url = f"s3://{BUCKET}/heads"
    job = {"data": data, "model": {"type": "deepfm", "parameter_count": 8000}}
    scatterfit.train_reference(job, model_url, platform=platform)
    rows = streams.generate_rows(5000, seed=1)
    rows.to_parquet("rows.parquet", row_group_size=700)
    arguments = model_url, upload_files(platform, ["rows.parquet"], "rows"), f"s3://{BUCKET}/out"
    overrides = {"workers.count": 2}
    result = scatterfit.score(
        *arguments, keep_columns=["id", "ts"], overrides=overrides, platform=platform
    )
    objects = read_objects(platform, "out")
    names = list(json.loads(bytes(objects["_SUCCESS"]))["files"])
    assert list(objects) == ["_RUN", "_SUCCESS", *names] and len(names) > 4
    scores = pa.concat_tables(pq.read_table(pa.py_buffer(objects[n])) for n in names).to_pandas()
    assert (scores[["id", "ts"]] == rows[["id", "ts"]]).all(axis=None)
    expected = scatterfit.load_model(model_url, platform=platform).predict(rows)
    np.testing.assert_array_equal(scores[[f"prediction_{name}" for name in labels]], expected)
    with pytest.raises(InvalidJobError, match="must be empty"):
        scatterfit.score(*arguments, platform=platform)

    run_id = result.run_id
    assert scatterfit.get_status(run_id, platform=platform).row_count == 5000
    assert run_id in [run.run_id for run in scatterfit.list_runs(platform=platform)]
    assert not scatterfit.verify(run_id, platform=platform).problems
    assert scatterfit.get_logs(run_id, platform=platform)
    scatterfit.write_report(run_id, "report.html", platform=platform)
    scatterfit.prune_all(platform=platform)
    for output in (None, f"{result.output}/"):
        assert scatterfit.resume(run_id, output, platform=platform).state == "succeeded"
    with pytest.raises(InvalidJobError, match=r"omit the output$"):
        scatterfit.resume(run_id, "scores", platform=platform)
    assert read_objects(platform, "out") == objects
    with pytest.raises(ScatterfitError, match="only scores rows"):
        scatterfit.export(run_id, "exported", platform=platform)


def test_kept_columns_have_one_type_in_all_parts(platform, model_directory):
    rows = generate_rows(3000).assign(tags=[["a", "b"]] * 3000, number=7)
    rows.assign(device=[{"os": "ios"}] * 3000, id=rows.id.astype("i4")).to_parquet("0.parquet")
    rows.assign(device=[{"os": f"os-{index}"} for index in rows.id]).to_parquet("1.parquet")
    names = ["id", "device", "tags"]
    scatterfit.score(model_directory, "?.parquet", "scores", keep_columns=names, platform=platform)
    tables = (pq.read_table(f"{index}.parquet", columns=names) for index in range(2))
    expected = [row for table in tables for row in table.to_pylist()]
    assert pq.read_table("scores", columns=names).to_pylist() == expected
    rows.assign(number=[[7]] * 3000).to_parquet("2.parquet")
    with pytest.raises(InvalidInputError, match="different types"):
        scatterfit.score(model_directory, "?.*", "new", keep_columns=["number"], platform=platform)


def test_kept_column_of_parquet_beside_text_has_strings(platform, model_directory):
    rows = generate_rows(20).assign(flag=True, time=pd.Timestamp("2026-03-01 12:00", tz="UTC"))
    table = pa.table(rows).append_column("ratio", pa.array([0.1, np.nan] * 10))
    pq.write_table(table, "0.parquet")
    rows.assign(id="007", ratio=0.5).to_csv("1.csv", index=False)
    rows.assign(ratio=0.5).to_json("2.jsonl", orient="records", lines=True, date_format="iso")
    names = ["id", "ratio", "flag", "time"]
    result = scatterfit.score(model_directory, "?.*", "out", keep_columns=names, platform=platform)
    assert result.state == "succeeded"
    columns = pq.read_table("out").to_pydict()
    assert columns["id"] == [*map(str, rows.id), *["007"] * 20, *map(str, rows.id)]
    assert columns["ratio"] == ["0.1", "nan"] * 10 + ["0.5"] * 40
    assert {text.lower() for text in columns["flag"]} == {"true"}
    assert set(map(pd.Timestamp, columns["time"])) == {rows.time[0]}


def test_malformed_row_leaves_no_complete_output(platform, model_directory):
    Path("rows.csv").write_text(generate_rows(9000).to_csv(index=False) + "1,2\n")
    options = {"overrides": {"workers.count": 2}, "platform": platform}
    for output in ("scores", f"s3://{BUCKET}/failed"):
        result = scatterfit.score(model_directory, "rows.csv", output, **options)
        assert (result.state, result.exit_status) == ("failed", 2) and "rows.csv" in result.reason
    assert not Path("scores").exists() and "_SUCCESS" not in read_objects(platform, "failed")


def test_resume_completes_the_directory_of_a_cancelled_run(platform, model_directory):
    rows = generate_rows(500)
    rows.to_parquet("rows.parquet")

    def interrupt_client(status):
        raise InterruptedError(status.run_id)

    with pytest.raises(InterruptedError) as interruption:
        arguments = model_directory, "rows.parquet", "scores"
        scatterfit.score(*arguments, platform=platform, on_progress=interrupt_client)
    run_id = str(interruption.value)
    scatterfit.cancel(run_id, platform=platform)
    assert not Path("scores").exists()
    with pytest.raises(InvalidJobError, match="name a local directory"):
        scatterfit.resume(run_id, f"s3://{BUCKET}/moved", platform=platform)
    expected = scatterfit.load_model(model_directory).predict(rows).tolist()
    for _ in range(2):
        assert scatterfit.resume(run_id, platform=platform).row_count == 500
        assert pq.read_table("scores").to_pydict() == {"prediction": expected}


def test_refused_download_leaves_no_file_in_the_directory(platform, model_directory):
    generate_rows(500).to_parquet("rows.parquet")

    def write_other_output(_):
        Path("scores").mkdir(exist_ok=True)
        Path("scores/other.parquet").touch()

    arguments = model_directory, "rows.parquet", "scores"
    with pytest.raises(InvalidJobError, match="must be empty"):
        scatterfit.score(*arguments, platform=platform, on_progress=write_other_output)
    assert [path.name for path in Path("scores").iterdir()] == ["other.parquet"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"keep_columns": ["absent"]}, "no column is named 'absent'"),
        ({"keep_columns": ["prediction"]}, "a prediction has that name"),
        ({"overrides": {"model.rank": 3}}, "cannot set `model`"),
        ({"overrides": {"workers.memory_mb": 128}}, "needs about"),
    ],
)
def test_unusable_request_is_refused_before_the_run(platform, model_directory, options, message):
    generate_rows(10).assign(prediction=0.5).to_parquet("rows.parquet")
    with pytest.raises((InvalidInputError, InvalidJobError), match=message):
        scatterfit.score(model_directory, "rows.parquet", "scores", platform=platform, **options)
