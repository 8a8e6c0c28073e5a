"""A transfer that makes input malformed is repeated, in every format and by every reader."""

import pytest
from msgspec.structs import replace

from scatterfit.data.inspection import files
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError, StoreUnavailableError
from tests.data import formats
from tests.data.helpers import MemoryStorage, create_input_index, read_intervals

ROWS = [row | {"site": "a.com", "ignored": ""} for row in formats.generate_rows(600)]
CSV = formats.encode_csv(ROWS)
CONTENTS = {
    "text": CSV,
    "gzip": formats.ENCODERS["gzip"](ROWS),
    "zstd": formats.ENCODERS["zstd"](ROWS),
    "parquet": formats.encode_table(formats.create_table(ROWS), row_group_size=300),
}
DAMAGED_OFFSETS = {"text": CSV.index(b"\n", len(CSV) // 2) + 1, "gzip": 40, "zstd": 4, "parquet": 4}
"""A label, deflate data, a frame header and a page header."""


class DamagingStorage(MemoryStorage):
    """Alters the byte at `offset` in the reads that contain it and have one of these numbers."""

    def __init__(self, content, offset=0, damaged_numbers=()):
        super().__init__(content)
        self.files = [replace(file, bucket="logs", key=file.name) for file in self.files]
        self.offset = offset
        self.damaged_numbers = damaged_numbers
        self.read_count = 0

    def read_file(self, file, start, end):
        data = bytearray(super().read_file(file, start, end))
        if start <= self.offset < end:
            self.read_count += 1
            if self.read_count in self.damaged_numbers:
                data[self.offset - start] ^= 0x48 + self.read_count % 2 * 0x20
        return bytes(data)


def read_input(storage, max_skipped_row_count):
    config = replace(formats.CONFIG, max_skipped_row_count=max_skipped_row_count)
    input_index = create_input_index(storage, config=config)
    return (
        input_index.dataset.summary,
        input_index.skipped_row_count,
        read_intervals(input_index, storage),
    )


@pytest.fixture(params=["small", "large"], autouse=True)
def set_input_size(request, monkeypatch):
    """A small input is counted and staged. A large one is sampled, and read directly if it can."""
    if request.param == "large":
        monkeypatch.setattr(files, "SMALL_INPUT_SIZE", 0)


@pytest.mark.parametrize("max_skipped_row_count", [0, 1000])
@pytest.mark.parametrize("name", CONTENTS)
def test_damage_in_any_one_read_changes_nothing(name, max_skipped_row_count):
    intact = DamagingStorage(CONTENTS[name], DAMAGED_OFFSETS[name])
    expected = read_input(intact, max_skipped_row_count)
    assert expected[2] == [formats.compute_expected_rows(ROWS)]
    assert intact.read_count >= 2
    for number in range(1, intact.read_count + 1):
        storage = DamagingStorage(CONTENTS[name], DAMAGED_OFFSETS[name], [number])
        assert read_input(storage, max_skipped_row_count) == expected


@pytest.mark.parametrize("name", CONTENTS)
def test_well_formed_input_is_not_read_again(name):
    remote = DamagingStorage(CONTENTS[name])
    local = MemoryStorage(CONTENTS[name])
    assert read_input(remote, 1000) == read_input(local, 1000)
    assert sorted(remote.read_sizes) == sorted(local.read_sizes)


def test_row_that_is_malformed_in_the_file_is_reported_or_skipped():
    content = CSV + b"x,1,2,3,4\r\n"
    with pytest.raises(InvalidInputError, match="day_0"):
        read_input(DamagingStorage(content), 0)
    assert read_input(DamagingStorage(content), 1)[2] == [formats.compute_expected_rows(ROWS)]


def test_persistent_damage_is_a_store_failure():
    storage = DamagingStorage(CSV, DAMAGED_OFFSETS["text"], range(1000))
    with pytest.raises(StoreUnavailableError, match="altered in transit"):
        inspect_files(storage.files, formats.CONFIG, storage)


@pytest.mark.parametrize("max_skipped_row_count", [0, 1000])
def test_damaged_parquet_footer_is_not_kept_in_the_cache(request, max_skipped_row_count):
    content = formats.encode_table(formats.create_table(ROWS), store_schema=False)
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    storage = DamagingStorage(content, content.index(b"clicked", footer_start), [1])
    storage.files = [replace(storage.files[0], etag=request.node.name)]
    assert read_input(storage, max_skipped_row_count)[2] == [formats.compute_expected_rows(ROWS)]
