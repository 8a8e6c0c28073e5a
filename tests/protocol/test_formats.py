import asyncio
from contextlib import suppress
from random import Random
from unittest.mock import Mock, patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.core.statistics import Statistics
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol import outputs
from scatterfit.protocol.coverage import (
    check_complete,
    create_coverage,
    get_common_coverage,
    sum_coverage,
)
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.records import decode_record, encode_record, find_last_record
from scatterfit.protocol.sections import (
    Identity,
    Payloads,
    PayloadSizes,
    decode_object,
    encode_object,
)
from scatterfit.protocol.topology import Step, Task
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore

IDENTITY = Identity("r" * 80, Task(1000, Step.CONTRIBUTION, 4095), 100, "d" * 32)
SECTIONS = st.lists(st.tuples(st.binary(max_size=40), st.integers(0, 40)), min_size=1, max_size=5)


def encode_sections(buffers, slot_sizes, shard_index=0):
    payloads = Payloads(buffers)
    statistics = Statistics(*[2**63] * Statistics.__struct_fields__.index("heads"))
    statistics = replace(statistics, label_bits=0)  # It excludes `scaled_prediction_sum`.
    coverage = create_coverage(shard_index, payloads.digest, statistics)
    sizes = PayloadSizes(2**33, 2**33, 2**33)
    return b"".join(encode_object(IDENTITY, coverage, sizes, payloads, slot_sizes))


def create_header(shard_index, payload=b""):
    header = decode_object(encode_sections([payload], [0], shard_index), IDENTITY, [0])[0].header
    return replace(header, coverage=replace(header.coverage, statistics=Statistics(1)))


@settings(derandomize=True)
@given(SECTIONS, st.data())
def test_a_damaged_object_never_decodes_to_other_payloads(sections, data):
    buffers, slot_sizes = map(list, zip(*sections, strict=True))
    encoded = encode_sections(buffers, slot_sizes)
    assert [bytes(part.payload) for part in decode_object(encoded, IDENTITY, slot_sizes)] == buffers
    position = data.draw(st.integers(0, len(encoded) - 1))
    flipped = encoded[:position] + bytes([encoded[position] ^ 4]) + encoded[position + 1 :]
    for damaged in (flipped, encoded[:position]):
        try:
            decoded = decode_object(damaged, IDENTITY, slot_sizes)
        except CorruptObjectError:
            continue
        assert [bytes(part.payload) for part in decoded] == buffers


class CorruptingStore(MemoryStore):
    """Inverts one bit in every tenth response."""

    get_count = 0

    async def get(self, *arguments, **options):
        data = bytearray(await super().get(*arguments, **options))
        self.get_count += 1
        if self.get_count % 10 == 0:
            data[Random(self.get_count).randrange(len(data))] ^= 4
        return data


def read_stored_section(encoded, slot_sizes, section_index, store_type=MemoryStore):
    client = StoreClient(store_type(), Random(0))
    location = Location("bucket", "key")
    reader = outputs.RoundOutputs(Mock(client=client), None, 0)
    reader.get_location = lambda _: location
    reader.get_identity = lambda _: IDENTITY
    reader.get_slot_sizes = lambda _: slot_sizes

    async def write_and_read():
        await client.create(location, encoded)
        return await reader.read_section(IDENTITY.task, section_index)

    return asyncio.run(write_and_read()).payload


@settings(derandomize=True, deadline=None)
@given(SECTIONS, st.integers(1, 40), st.data())
def test_a_section_that_is_read_in_ranges_is_intact_or_rejected(sections, max_read_size, data):
    buffers, slot_sizes = map(list, zip(*sections, strict=True))
    encoded = encode_sections(buffers, slot_sizes)
    position = data.draw(st.integers(0, len(encoded) - 1))
    flipped = encoded[:position] + bytes([encoded[position] ^ 4]) + encoded[position + 1 :]
    with patch.object(outputs, "MAX_READ_SIZE", max_read_size):
        for index, expected in enumerate(buffers):
            payload = read_stored_section(encoded, slot_sizes, index)
            assert payload == expected
            assert memoryview(payload).readonly == (len(expected) <= max_read_size)
            for damaged in (flipped, encoded[:position]):
                with suppress(CorruptObjectError):
                    assert read_stored_section(damaged, slot_sizes, index) == expected


@pytest.mark.parametrize("slot_size", [0, 1000, 5000])
def test_corruption_in_transit_of_some_ranges_is_not_damage(slot_size):
    """No pass over all 40 ranges is free of corruption."""
    expected = Random(0).randbytes(4000)
    encoded = encode_sections([expected], [slot_size])
    with patch.object(outputs, "MAX_READ_SIZE", 100):
        assert read_stored_section(encoded, [slot_size], 0, CorruptingStore) == expected


@pytest.mark.parametrize("change", [{"run_id": "other"}, {"generation": 0}, {"parent_digest": "e"}])
def test_a_foreign_object_is_rejected(change):
    with pytest.raises(CorruptObjectError, match="expected section"):
        decode_object(encode_sections([b"x"], [0]), replace(IDENTITY, **change), [0])


@pytest.mark.parametrize("shards", [[0, 2], [0, 1, 1, 2], [1, 2], [0, 1], [1, 0, 2]])
def test_a_gap_or_an_overlap_is_rejected(shards):
    with pytest.raises(CorruptObjectError):
        check_complete(sum_coverage([create_header(shard) for shard in shards]), 3)


def test_slices_that_sum_different_attempts_are_rejected():
    with pytest.raises(CorruptObjectError, match="different contributions"):
        get_common_coverage([create_header(0, b"first"), create_header(0, b"second")])


def test_any_flipped_bit_of_a_record_is_detected():
    manifest = Manifest(run_id="run", round_index=3, parent_digest="abc", commit_time=1.5)
    encoded = encode_record(manifest)
    assert decode_record(encoded, Manifest, "key")[0] == manifest
    for position in range(8 * len(encoded)):
        damaged = bytearray(encoded)
        damaged[position // 8] ^= 1 << position % 8
        with pytest.raises(CorruptObjectError):
            decode_record(damaged, Manifest, "key")


@settings(derandomize=True)
@given(st.integers(0, 300), st.integers(0, 310))
def test_search_finds_the_last_record(record_count, first_index):
    async def read_index(index):
        return index if index < record_count else None

    expected = record_count - 1 if first_index < record_count else None
    assert asyncio.run(find_last_record(read_index, first_index)) == expected
