"""`predict` on every kind of input, and the scorer that the documentation describes."""

import csv
import gzip
import io
import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest
import zstandard

import scatterfit
from scatterfit.errors import InvalidInputError
from scatterfit.synthetic.logs import generate_text

DOCS = Path(__file__).parents[3] / "docs"
NUMERIC = [f"I{index}" for index in range(1, 14)]
CATEGORICAL = [f"C{index}" for index in range(1, 27)]
TEXT = bytes(generate_text(scatterfit.Workload(click_rate=0.2), 0, 400, 400))
FRAME = pd.read_csv(
    io.BytesIO(TEXT),
    sep="\t",
    names=["label", *NUMERIC, *CATEGORICAL],
    dtype=dict.fromkeys(CATEGORICAL, str),
)
CSV = FRAME.iloc[:, ::-1].to_csv().encode()
CONTENTS = {
    "criteo": TEXT,
    "criteo.zst": zstandard.compress(TEXT),
    "csv": CSV,
    "csv.gz": gzip.compress(CSV),
    "tsv": FRAME.to_csv(sep="\t", index=False, lineterminator="\r\n").encode("utf-8-sig"),
    "parquet": FRAME.to_parquet(),
    "parquet.gz": gzip.compress(FRAME.to_parquet(compression="zstd")),
}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("logs")
    for name, content in CONTENTS.items():
        (directory / name).write_bytes(content)
    return directory


def train_model(path, output_directory, model_type="fm", **data):
    job = {
        "data": {"train": path, **data},
        "model": {"type": model_type, "parameter_count": 80_000},
        "training": {"shard_count": 2, "round_count": 2},
    }
    scatterfit.train_reference(job, output_directory)
    return scatterfit.load_model(output_directory)


@pytest.fixture(scope="module")
def model(directory):
    return train_model(directory / "criteo", directory / "model")


@pytest.mark.parametrize("name", CONTENTS)
def test_every_format_gives_the_same_model_and_predictions(model, directory, name, tmp_path):
    expected = model.predict(directory / "criteo")
    assert len(set(expected)) == 400
    np.testing.assert_array_equal(model.predict(directory / name), expected)
    roles = {} if "criteo" in name else {"numeric": NUMERIC, "categorical": CATEGORICAL}
    other = train_model(directory / name, tmp_path, **roles)
    assert other.description.model_digest == model.description.model_digest
    np.testing.assert_array_equal(other.predict(directory / "criteo"), expected)


def test_tables_and_data_frames_give_the_same_predictions(model, directory):
    expected = model.predict(directory / "criteo")
    table = pq.read_table(directory / "parquet").drop_columns("label")
    sources = [
        table,
        table.to_batches()[0],
        table.to_reader(max_chunksize=7),
        table.to_pydict(),
        FRAME.assign(other=object()).astype({"C1": "category", "I2": "Int64"}),
        pl.from_arrow(table).with_columns(pl.col("C1").cast(pl.Categorical)),
    ]
    for source in sources:
        np.testing.assert_array_equal(model.predict(source), expected)
    assert model.predict(table[:0]).shape == (0,)
    with pytest.raises(InvalidInputError, match="no column is named 'C3'"):
        model.predict(FRAME.drop(columns="C3"))


def test_predict_never_skips_a_row(tmp_path):
    (tmp_path / "rows").write_bytes(b"y,x\n1,1\n0,2\n1,bad\n")
    roles = {"label": "y", "numeric": ["x"], "max_skipped_row_count": 5}
    model = train_model(tmp_path / "rows", tmp_path / "model", **roles)
    with pytest.raises(InvalidInputError, match="line 4: invalid number 'bad'"):
        model.predict(tmp_path / "rows")
    (tmp_path / "rows").write_bytes(b"x\n1\n\n2\n")
    with pytest.raises(InvalidInputError, match="line 3: expected 1"):
        model.predict(tmp_path / "rows")


def read_python_block(page, heading):
    section = (DOCS / page).read_text().partition(f"## {heading}\n")[2]
    return re.search(r"```python\n(.*?)```", section, re.DOTALL).group(1)


def run_documented_scorer(model_directory, rows, label_index=0):
    program = "\n".join(
        [
            "import sys; sys.modules['scatterfit'] = None",
            read_python_block("reference/feature-hashing.md", "Specification"),
            read_python_block("reference/scorer.md", "A scorer in NumPy"),
            f"print(*Scorer(sys.argv[1]).score_rows(json.load(sys.stdin), {label_index}))",
        ]
    )
    command = [sys.executable, "-c", program, model_directory]
    return list(
        map(float, subprocess.check_output(command, input=json.dumps(rows).encode()).split())
    )


@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_documented_scorer_reproduces_predict(directory, model_type, tmp_path):
    model = train_model(directory / "csv", tmp_path, model_type)
    scores = run_documented_scorer(tmp_path, list(csv.DictReader(io.StringIO(CSV.decode()))))
    np.testing.assert_allclose(scores, model.predict(directory / "csv"), rtol=1e-5)


def test_documented_scorer_handles_lists_and_crosses(tmp_path):
    random = np.random.default_rng(0)
    rows = [
        {
            "label": str(random.integers(2)),
            "price": str(random.integers(100)),
            "Site": str(random.choice(["", "a", "b"])),
            "tags": random.choice(["", "x", "y", "07", "7"], random.integers(6)).tolist(),
        }
        for _ in range(400)
    ]
    path = tmp_path / "rows.jsonl"
    path.write_text("\n".join(map(json.dumps, rows)))
    crosses = [["Site", "price"], ["tags", "price", "Site"]]
    roles = {"numeric": ["price"], "categorical": ["tags"], "crosses": crosses}
    model = train_model(path, tmp_path / "model", **roles)
    scores = run_documented_scorer(tmp_path / "model", rows)
    np.testing.assert_allclose(scores, model.predict(path), rtol=1e-5)


def test_documented_vectors_match_the_specification_and_the_parser():
    from scatterfit.config.features import FeatureSpec
    from scatterfit.core.rows import Columns
    from scatterfit.data.formats.delimited.criteo import parse_lines

    features = FeatureSpec(fields=Columns(39, 13).features.fields)
    columns = Columns(39, 13, declared_features=features)
    specification = {}
    exec(read_python_block("reference/feature-hashing.md", "Specification"), specification)
    page = (DOCS / "reference/feature-hashing.md").read_text()
    vectors = re.findall(r"^\| (\d+) \| (?:`(.*)`|\(empty\)) \| `(0x\w+)` \|", page, re.MULTILINE)
    assert len(vectors) > 10
    for index, text, expected in ((int(i), text, int(h, 16)) for i, text, h in vectors):
        field = {"kind": "numeric" if index < 13 else "categorical", "hash_key": index}
        assert specification["hash_field"](field, text) == expected
        line = "\t" * index + text + "\t" * (38 - index)
        assert parse_lines(line.encode(), columns, False).hashes[0, index] == expected
