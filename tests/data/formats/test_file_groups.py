"""Small text files that share a parser give the rows and errors that each gives alone."""

import gzip
import json
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.core.input_files import InputFile
from scatterfit.data import reader
from scatterfit.data.batches import collect_batches
from scatterfit.data.expressions import evaluation
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.text.table_parser import TableParser
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from tests.service.submission.time_helpers import inspect_job

NAMES = ["y", "id", "ts", "ad", "note", "site"]
DATA = {
    "label": "y",
    "row_id": "id",
    "categorical": ["ad", "note", "site", "parity"],
    "derived": {"parity": "id % 2"},
    "filter": "id % 7 != 0",
    "optional_columns": ["note"],
}


def encode_rows(rows, names, kind):
    if kind == "json":
        return "".join(json.dumps({name: row[name] for name in names}) + "\n" for row in rows)
    lines = [names, *([str(row[name]) for name in names] for row in rows)]
    return "".join(kind.join(line) + "\n" for line in lines)


def write_files(contents):
    for name, data in contents.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_bytes(data)
    return [InputFile(name, len(data)) for name, data in contents.items()]


def create_rows(first_id, count):
    ids = range(first_id, first_id + count)
    values = ([i % 3 // 2, i, 1_772_000_000 + i, i % 11, f"n{i % 5}", "stored"] for i in ids)
    return [dict(zip(NAMES, row, strict=True)) for row in values]


def draw_file(random, index, fault_rate):
    """Return the name and the bytes of a file. Most have the same columns and no fault."""
    names = [NAMES, NAMES, NAMES[:-1], NAMES[-2::-1], NAMES[:-2]][random.integers(5)]
    kind = random.choice(["json", "json", ",", ",", "\t"])
    text = encode_rows(create_rows(1 + 10 * index, random.integers(5)), names, kind)
    edits = [
        lambda: text.rstrip("\n"),
        lambda: text.replace("\n", "\r\n"),
        lambda: text.replace("}\n{", "}{"),
        lambda: text + "\n\n",
        lambda: "\ufeff" + text,
        lambda: text + text,
        lambda: text.replace(",n1", ',"n\n1"'),
    ]
    faults = [lambda: text[:-4], lambda: text.replace(",n", ',"n', 1), lambda: text + '{"note":']
    choices = faults if random.random() < fault_rate else edits * (random.random() < 0.4)
    data = (choices[random.integers(len(choices))]() if choices else text).encode()
    if random.random() < 0.5:
        data = b"".join(map(gzip.compress, [data[:9], b"", data[9:]]))
    return f"site=s{index // 30}/part-{index}", data


def read_outcomes(contents, request):
    """Return the rows of each file, up to the message of the first error."""
    outcomes = []
    try:
        for batches in contents:
            rows = collect_batches(list(batches), request.columns)
            arrays = [rows.labels, rows.hashes, rows.positions, rows.row_keys] * bool(
                rows.row_count
            )
            counts = [rows.excluded_row_count, rows.skipped_row_count]
            outcomes.append([array.tolist() for array in arrays] + counts)
    except InvalidInputError as error:
        outcomes.append(str(error))
    return outcomes


@pytest.mark.parametrize("seed", range(24))
def test_each_file_has_the_rows_of_its_own_cursor(seed):
    source = LocalStorage()
    sample = write_files({"sample": encode_rows(create_rows(1, 50), NAMES, ",").encode()})
    config = inspect_files(sample, load_job({"data": DATA | {"train": "sample"}}).data, source)[0]
    config = replace(config.config, max_skipped_row_count=1000 * (seed % 3 > 0))
    request = RowRequest(
        config, get_columns(config)._replace(has_positions=True, has_row_keys=True)
    )
    random = np.random.default_rng(seed)
    files = write_files(dict(draw_file(random, i, 0.1 * (seed % 2)) for i in range(60)))
    range_reader = reader.RangeReader(files, request, source)
    ranges = []
    for part in reader.list_whole_ranges(files):
        try:
            range_reader.open_cursor(part)
            ranges += [part] * bool(part.size)
        except InvalidInputError:  # A fault has removed a column.
            assert seed % 2
    expected = read_outcomes(map(range_reader.read_range, ranges), request)
    assert read_outcomes(range_reader.iterate_small_files(ranges), request) == expected


def test_each_file_carries_its_own_samples_of_spellings():
    """The join may drop all rows of any file."""
    texts = (encode_rows(create_rows(1 + 30 * index, 30), NAMES, ",") for index in range(3))
    files = write_files({f"part-{index}": text.encode() for index, text in enumerate(texts)})
    config = inspect_files(files, load_job({"data": DATA | {"train": "."}}).data, LocalStorage())
    config = config[0].config
    config = replace(config, features=replace(config.features, is_provisional=True))
    range_reader = reader.RangeReader(
        files, RowRequest(config, get_columns(config)), LocalStorage()
    )
    contents = range_reader.iterate_small_files(reader.list_whole_ranges(files))
    for file, (batch,) in zip(files, contents, strict=True):
        assert {sample.file_name for sample in batch.value_samples} == {file.name}


@pytest.mark.parametrize("kind", [",", "json"])
@pytest.mark.parametrize("is_mixed", [False, True])
def test_inspection_tells_the_writers_and_the_types_of_the_files_apart(monkeypatch, kind, is_mixed):
    """Only a file that has both `007` and `7` shows that they are distinct."""
    contents = {}
    for index in range(20):
        rows = create_rows(1 + 30 * index, 30)
        for row in rows:
            is_padded = row["id"] % 2 if is_mixed else index % 2
            row["ad"] = f"{row['ad']:03}" if is_padded else str(row["ad"])
            row["ts"] += 0.5 * (index == 13)
        contents[f"logs/part-{index:02}"] = encode_rows(rows, NAMES, kind).encode()
    write_files(contents)
    monkeypatch.setenv("SCATTERFIT_CACHE", "")
    keys = DATA | {"time": "time", "segments": ["ad"], "max_skipped_row_count": 100}
    keys["derived"] = DATA["derived"] | {"time": "to_timestamp(ts)"}
    expected = inspect_job("logs", **keys)
    monkeypatch.setattr(reader, "GROUPED_FILE_COUNT", 8)
    assert inspect_job("logs", **keys) == expected


def test_streams_in_many_small_files_need_few_parsers_and_give_the_same_model(monkeypatch):
    def train_model(file_count):
        contents = {}
        for index, first_id in enumerate(range(0, 6400, 6400 // file_count)):
            rows = create_rows(1 + first_id, 6400 // file_count)
            clicks = [row for row in rows if row["y"]]
            for stream, part, names in (("rows", rows, NAMES[1:]), ("clicks", clicks, NAMES[1:3])):
                text = encode_rows(part, names, "json")
                contents[f"{file_count}/{stream}/{index:03}.json.gz"] = gzip.compress(text.encode())
        write_files(contents)
        derived = {"time": "to_timestamp(ts)"}
        events = {"input": f"{file_count}/clicks", "key": "id", "time": "time", "derived": derived}
        data = DATA | {"train": f"{file_count}/rows", "time": "time", "holdout_fraction": 0.1}
        data["derived"] = DATA["derived"] | derived
        data["events"] = {"y": events | {"window_seconds": [0, 60]}}
        job = {"data": data, "model": {"parameter_count": 10_000}, "training": {"tune": False}}
        result = scatterfit.train_reference(job)
        return result.row_count, result.model_digest, result.metrics

    expected = train_model(4)
    parse_batch = Mock(side_effect=TableParser._parse_batch)
    monkeypatch.setattr(TableParser, "_parse_batch", lambda *arguments: parse_batch(*arguments))
    assert train_model(640) == expected
    assert parse_batch.call_count < 320


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each has its own decoder")
def test_small_parquet_files_share_their_queries(tmp_path, monkeypatch):
    monkeypatch.setattr(reader, "GROUPED_FILE_COUNT", 8)
    for index in range(32):
        pd.DataFrame(create_rows(1 + 5 * index, 5)).to_parquet(tmp_path / f"{index}.parquet")
    monkeypatch.setattr(evaluation, "run_query", run_query := Mock(wraps=evaluation.run_query))
    inspect_job(tmp_path, **DATA | {"row_id": None, "time": None})
    assert run_query.call_count < 32
