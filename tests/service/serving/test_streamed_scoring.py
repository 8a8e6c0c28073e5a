"""`score` with an export that is larger than a worker has the bits of `predict`."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.export import predict_batches
from scatterfit.models.serving.serving_input import open_local_files
from scatterfit.models.serving.stored_export import load_stored_export
from scatterfit.models.serving.streamed_table import StreamedTable
from scatterfit.service.serving import score_planning, scoring
from tests.models.serving.test_vector_jobs import DATA, generate_rows
from tests.service.serving.logs import force_table_shards

LABELS = ["label", "second"]


def generate_table(row_count, seed):
    rows = generate_rows(row_count, seed)[0]
    random = np.random.default_rng(seed)
    tags = [random.integers(0, 500, index % 6).tolist() for index in range(row_count)]
    return rows.append_column("tags", pa.array(tags, pa.list_(pa.int64())))


def export_model(monkeypatch, model_type, shard_count=1):
    force_table_shards(monkeypatch)
    data = DATA | {"train": generate_table(3000, 0), "categorical": ["item", "segment", "tags"]}
    job = {
        "data": data | {"label": LABELS if model_type == "deepfm" else "label"},
        "model": {"type": model_type, "parameter_count": 40_000},
        "training": {"tune": False, "shard_count": shard_count},
    }
    scatterfit.train_reference(job, "model")
    return scatterfit.load_model("model")


def open_streamed_table(model):
    names = ["model.safetensors", *(shard.file_name for shard in model.description.table_shards)]
    with open_local_files([str(Path("model", name).absolute()) for name in names]) as listed:
        dense_model = load_stored_export(listed.files[:1], LocalStorage())
        return StreamedTable(dense_model, listed.files[1:], LocalStorage())


@pytest.mark.parametrize(("model_type", "shard_count"), [("linear", 1), ("fm", 2), ("deepfm", 2)])
@pytest.mark.parametrize(("max_block_size", "block_count"), [(1, 12), (1 << 30, 1)])
def test_blocks_of_any_size_predict_the_same_bits(
    monkeypatch, model_type, shard_count, max_block_size, block_count
):
    model = export_model(monkeypatch, model_type, shard_count)
    rows = generate_table(600, 1)
    batches = [next(model._read_batches(rows[i : i + 50], None)) for i in range(0, 600, 50)]
    pairs = list(open_streamed_table(model).attach_models(batches, max_block_size))
    assert len({id(block_model) for block_model, _ in pairs}) == block_count
    actual = [predict_batches(block_model, [batch]) for block_model, batch in pairs]
    np.testing.assert_array_equal(np.concatenate(actual), model.predict(rows))


def test_a_damaged_shard_is_refused(monkeypatch):
    model = export_model(monkeypatch, "fm")
    batches = list(model._read_batches(generate_table(600, 1), None))
    table = open_streamed_table(model)
    path = Path("model", model.description.table_shards[1].file_name)
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(InvalidInputError, match=path.name):
        list(table.attach_models(batches, 1))


def test_score_streams_an_export_that_exceeds_the_memory(platform, monkeypatch):
    def plan_scoring(*values):
        arguments.append(values)
        return score_planning.plan_scoring(*values)._replace(max_block_size=20_000)

    model = export_model(monkeypatch, "deepfm")
    arguments = []
    monkeypatch.setattr(scoring, "plan_scoring", plan_scoring)
    pq.write_table(rows := generate_table(5000, 1), "rows.parquet", row_group_size=700)
    overrides = {"workers.count": 2}
    scatterfit.score(
        "model",
        "rows.parquet",
        "scores",
        keep_columns=["item"],
        overrides=overrides,
        platform=platform,
    )
    scores = pq.read_table(sorted(Path("scores").glob("part-*")))
    assert scores["item"] == rows["item"]
    actual = np.column_stack([scores[f"prediction_{label}"] for label in LABELS])
    np.testing.assert_array_equal(actual, model.predict(rows))

    def plan_large_export(gigabytes, **workers):
        job, export, sample, environment = arguments[0]
        size = int(gigabytes * 1e9 / (len(export.files) - 1))
        files = (export.files[0], *(replace(file, size=size) for file in export.files[1:]))
        job = replace(job, workers=replace(job.workers, count=None, **workers))
        return score_planning.plan_scoring(job, export._replace(files=files), sample, environment)

    assert not plan_large_export(8).max_block_size
    plan = plan_large_export(16)
    assert plan.max_block_size and len(plan.shard_offsets) == 2
    assert plan.job.workers.memory_mb < 2000
    assert plan_large_export(8, memory_mb=3008).max_block_size > 1900 << 20
    with pytest.raises(InvalidJobError, match="holds a part of the export"):
        plan_large_export(8, memory_mb=1024)
    with pytest.raises(InvalidJobError, match="lifetime_seconds is 60"):
        plan_large_export(16, lifetime_seconds=60)
