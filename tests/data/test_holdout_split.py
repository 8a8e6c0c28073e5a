"""`data.holdout_fraction` divides the rows of every format into two fixed sets."""

import logging
import random
from fractions import Fraction

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.data import holdout_split
from scatterfit.data.dataset import describe_large_holdout
from scatterfit.data.files import compression
from scatterfit.data.input_index import build_input_index
from scatterfit.data.inspection import detection, files
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.row_order import OrderRequest
from scatterfit.data.staging.shards import stage_shard
from scatterfit.errors import InvalidInputError
from tests.data import formats
from tests.data.helpers import MemoryStorage, create_input_index, read_intervals

CONFIG = DataConfig(train=(), label="clicked", categorical=("ad_id",), holdout_fraction=0.2)
ROWS = [row | {"ad_id": index} for index, row in enumerate(formats.generate_rows(1500))]
LINES = [b"%d,%d\n" % (index % 2, index) for index in range(20_000)]
HEADER = b"clicked,ad_id\n"


def read_rows(config, *contents, positions=(), **arguments):
    storage = MemoryStorage(*contents)
    input_index = create_input_index(storage, config=config, **arguments)
    return [row for rows in read_intervals(input_index, storage, positions) for row in rows]


def read_sides(config, *contents, **arguments):
    configs = (config, replace(config, is_holdout=True))
    return [sorted(read_rows(side, *contents, **arguments)) for side in configs]


@pytest.mark.parametrize("name", [*formats.ENCODERS, "unquoted"])
def test_sides_partition_the_rows_however_they_are_read(name, monkeypatch):
    is_unquoted = name == "unquoted"
    config = replace(CONFIG, quoting="none") if is_unquoted else CONFIG
    content = HEADER + b"".join(LINES[:4000])[:-1] if is_unquoted else formats.ENCODERS[name](ROWS)
    train, holdout = read_sides(config, content)
    all_rows = read_rows(replace(config, holdout_fraction=None), content)
    assert sorted(train + holdout) == sorted(all_rows)
    assert len(holdout) == pytest.approx(0.2 * len(all_rows), rel=0.1)
    assert read_sides(replace(config, filter="true"), content) == [train, holdout]
    monkeypatch.setattr(files, "SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(compression, "BLOCK_SIZE", 997)
    positions = [Fraction(index, 1000) for index in random.Random(0).sample(range(1000), 7)]
    assert read_sides(config, content, positions=positions, shard_count=2) == [train, holdout]
    shuffled = replace(config, shuffle=True)
    assert read_sides(shuffled, content, order=OrderRequest(1)) == [train, holdout]


def test_held_out_rows_of_a_file_stay_when_other_files_or_rows_are_added():
    holdout = replace(CONFIG, is_holdout=True)
    first = read_rows(holdout, HEADER + b"".join(LINES[:1000]))
    later = read_rows(holdout, HEADER + b"".join(LINES[:2000]), HEADER + b"".join(LINES[2000:]))
    assert later[: len(first)] == first


def test_choice_depends_on_partition_directories_and_on_no_others():
    def list_positions(name):
        return holdout_split.create_split(name, CONFIG, None).list_positions(0, 100).tolist()

    assert list_positions("/a/dt=1/part") == list_positions("s3://logs/b/dt=1/part")
    assert list_positions("/a/dt=1/part") != list_positions("/a/dt=2/part")


def test_equal_rows_are_on_both_sides():
    train, holdout = read_sides(CONFIG, HEADER + b"1,7\n" * 2000)
    assert (len(train), len(holdout)) == (pytest.approx(1600, abs=20), pytest.approx(400, abs=20))


def test_malformed_row_counts_on_one_side_and_keeps_its_line_number():
    for index in range(0, 100, 10):
        content = HEADER + b"".join([*LINES[:index], b"x,1\n", *LINES[index:200]])
        messages = []
        for is_holdout in (False, True):
            try:
                read_rows(replace(CONFIG, is_holdout=is_holdout), content)
            except InvalidInputError as error:
                messages.append(str(error))
        assert len(messages) == 1 and f"line {index + 2}: invalid label" in messages[0]


def test_overlong_row_is_an_error():
    with pytest.raises(InvalidInputError, match="line 102: the row is longer"):
        read_rows(CONFIG, HEADER + b"".join([*LINES[:100], b"1," + b"7" * 70_000 + b"\n", *LINES]))


@pytest.mark.parametrize("name", ["text", "csv", "gzip", "parquet"])
def test_holdout_of_a_large_input_needs_no_inspection(name, monkeypatch):
    monkeypatch.setattr(files, "SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(detection, "LARGE_TEXT_SIZE", 0)
    monkeypatch.setattr(holdout_split, "LARGE_TEXT_STRATUM_SIZE", 5000)
    monkeypatch.setattr("scatterfit.data.text.ranges.OVERLAP_SIZE", 100)
    config = replace(CONFIG, quoting="none") if name == "text" else CONFIG
    content = HEADER + b"".join(LINES) if name == "text" else formats.ENCODERS[name](ROWS)
    storage = MemoryStorage(content)
    train = inspect_files(storage.files, config, storage)
    sides = []
    for dataset in (train, describe_large_holdout(train)):
        staged = [stage_shard(dataset, 0, 1, storage, lifetime_seconds=0.0001)]
        storage.read_sizes.clear()
        rows = read_intervals(build_input_index(dataset, staged), storage, [Fraction(1, 3)])
        sides.append(rows[0] + rows[1])
        assert dataset.summary.row_count == pytest.approx(len(sides[-1]), rel=0.2)
    all_rows = read_rows(replace(config, holdout_fraction=None), content)
    assert sorted(sides[0] + sides[1]) == sorted(all_rows)
    assert name != "text" or sum(storage.read_sizes) < 0.3 * len(content)


def test_job_evaluates_the_rows_that_no_epoch_trains_on(tmp_path, caplog):
    (tmp_path / "logs").write_bytes(HEADER + b"".join(LINES[:3000]))
    data = {"label": "clicked", "categorical": ["ad_id"], "holdout_fraction": 0.2}
    job = {
        "data": data | {"train": tmp_path / "logs"},
        "model": {"parameter_count": 1_000_000},
        "training": {"epoch_count": 3},
    }
    with caplog.at_level(logging.WARNING):
        result = scatterfit.train_reference(job, tmp_path / "model")
    assert not caplog.text
    # Each label can only be memorized, so any leak would raise the AUC.
    assert result.metrics.auc < 0.55
    assert result.row_count == pytest.approx(2400, rel=0.05)
    assert len(scatterfit.load_model(tmp_path / "model").predict(tmp_path / "logs")) == 3000


def test_fraction_that_selects_no_row_is_an_error():
    with pytest.raises(InvalidInputError, match=r"data\.holdout_fraction selects no row"):
        read_rows(replace(CONFIG, holdout_fraction=1e-300, is_holdout=True), HEADER + LINES[0])
