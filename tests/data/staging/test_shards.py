import gzip
from contextlib import suppress

import pytest
from msgspec.structs import replace

from scatterfit.data.files.reading import FileReader
from scatterfit.data.input_index import build_input_index
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.staging.inflate import iterate_gzip_blocks
from scatterfit.data.staging.shards import stage_shard
from scatterfit.errors import InvalidInputError
from tests.data import formats
from tests.data.formats import ENCODERS, compute_expected_rows, generate_rows
from tests.data.helpers import MemoryStorage, read_intervals

CONFIG = replace(formats.CONFIG, max_skipped_row_count=300)
ROWS = [
    row if index % 100 else {**row, "clicked": 9} for index, row in enumerate(generate_rows(15_000))
]
TEXT = formats.encode_csv(ROWS)
ENCODERS = {**ENCODERS, "parquet": lambda rows: formats.encode_table(formats.create_table(rows))}


class LifetimeEndedError(Exception):
    pass


def end_lifetime():
    raise LifetimeEndedError


@pytest.fixture(autouse=True)
def _reduce_sizes(monkeypatch):
    monkeypatch.setattr("scatterfit.data.files.compression.BLOCK_SIZE", 40_000)
    monkeypatch.setattr("scatterfit.data.arrow.tables.BATCH_VALUE_COUNT", 5000)
    monkeypatch.setattr("scatterfit.data.staging.shards.PART_SIZE", 20_000)


@pytest.mark.parametrize("lifetime_seconds", [0.01, 900])
@pytest.mark.parametrize("name", ["csv", "gzip", "zstd", "parquet"])
def test_attempts_that_end_after_one_part_stage_every_row_once(name, lifetime_seconds):
    storage = MemoryStorage(*[ENCODERS[name](ROWS)] * 2)
    dataset = inspect_files(storage.files, CONFIG, storage)
    description = None
    attempt_count = 0
    while description is None and attempt_count < 50:
        attempt_count += 1
        with suppress(LifetimeEndedError):
            description = stage_shard(dataset, 0, 1, storage, lifetime_seconds, end_lifetime)
    assert 4 < attempt_count < 50
    input_index = build_input_index(dataset, [description])
    expected = compute_expected_rows([row for row in ROWS if row["clicked"] != 9])
    assert read_intervals(input_index, storage) == [expected * 2]
    assert input_index.skipped_row_count == 300


def test_corrupt_checkpoints_are_ignored():
    storage = MemoryStorage(gzip.compress(TEXT))
    dataset = inspect_files(storage.files, CONFIG, storage)
    description = stage_shard(dataset, 0, 1, storage)
    for name in [name for name in storage.parts if "checkpoint" in name][2:]:
        storage.parts[name] = storage.parts[name][:-1]
    storage.write_part = storage.parts.setdefault
    assert stage_shard(dataset, 0, 1, storage) == description


def decode_gzip(content, point=None):
    storage = MemoryStorage(content)
    blocks = list(iterate_gzip_blocks(FileReader(storage.files[0], storage), point))
    return blocks, sum(storage.read_sizes)


@pytest.mark.parametrize("level", [0, 1, 9])
def test_gzip_restarts_at_every_point_without_earlier_bytes(level):
    content = (
        gzip.compress(TEXT, level) + gzip.compress(b"") + bytes(3) + gzip.compress(TEXT, level)
    )
    blocks, _ = decode_gzip(content)
    assert b"".join(block for block, _ in blocks) == 2 * TEXT
    assert len(blocks) > 4
    for index, (_, point) in enumerate(blocks):
        if point is not None:
            rest, read_size = decode_gzip(content, point)
            assert rest == blocks[index + 1 :]
            assert read_size <= len(content) - point.stored_offset + 1


def test_damaged_gzip_is_rejected_by_the_restartable_decoder():
    member = gzip.compress(TEXT[:300])
    truncated = [(member * 2)[:size] for size in range(1, 2 * len(member)) if size != len(member)]
    for content in (*truncated, member[:-8] + bytes(4) + member[-4:], member + b"garbage"):
        with pytest.raises(InvalidInputError, match=r"day_0: (truncated|corrupt) gzip"):
            decode_gzip(content)
