"""The binary format of task outputs.

An object is one fixed-size slot per section, followed by an overflow area. A slot holds a header
and the start of the section's payload. Slot sizes follow from the parent manifest, so a reader
needs no index, and only a payload that outgrows its slot costs a second request.
"""

import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.core.statistics import Statistics
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.records import FORMAT_VERSION
from scatterfit.protocol.topology import Task

MAGIC = b"SCFT"
HEADER_SIZE = 448
PREFIX = struct.Struct("<4sHHQ")
"""Magic, format version, header length and XXH3-64 of the header."""


class Identity(msgspec.Struct, frozen=True, array_like=True):
    """Which task wrote an object, and on which parent."""

    run_id: str
    task: Task
    generation: int
    parent_digest: str


class PayloadSizes(msgspec.Struct, frozen=True, array_like=True):
    """The largest payload of each kind. A manifest holds the next round's, to size its slots."""

    contribution: int = 0
    partial_sum: int = 0
    delta: int = 0
    parameters: int = 0
    response: int = 0
    """With working sets, what a shard reads of one slice group. `delta` is what an owner sends."""


class Coverage(msgspec.Struct, frozen=True, array_like=True):
    """The contributions that went into an object."""

    shard_start: int
    shard_end: int
    contribution_hash: int
    """The sum modulo 2**64 of a hash of (shard index, contribution digest)."""
    statistics: Statistics


class Header(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    coverage: Coverage
    payload_sizes: PayloadSizes
    object_digest: str
    """A digest of the payloads of all sections."""
    section_index: int
    payload_size: int
    payload_checksum: bytes
    overflow_offset: int


class Section(NamedTuple):
    header: Header
    payload: Buffer


class Payloads:
    """The payloads of one object, with their checksums."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self.views = [memoryview(buffer).cast("B") for buffer in buffers]
        self.checksums = [xxhash.xxh3_128_digest(view) for view in self.views]
        self.digest = xxhash.xxh3_128_hexdigest(b"".join(self.checksums))


def _encode_header(header: Header) -> bytes:
    """Statistics become an array if they exceed 64 bits, or if their names do not fit."""
    with suppress(OverflowError):
        encoded = msgspec.msgpack.encode(header)
        if PREFIX.size + len(encoded) <= HEADER_SIZE:
            return encoded
    identity, coverage, *rest = msgspec.to_builtins(header, builtin_types=[bytes])
    totals = [
        total.to_bytes(1 + total.bit_length() // 8, signed=True)
        if isinstance(total, int) and total.bit_length() > 32
        else total
        for total in msgspec.structs.astuple(header.coverage.statistics)
    ]
    return msgspec.msgpack.encode([identity, [*coverage[:-1], totals], *rest])


def _parse_header(encoded: Buffer) -> Header:
    identity, coverage, *rest = msgspec.msgpack.decode(encoded)
    if isinstance(coverage[-1], list):
        totals = (int.from_bytes(t, signed=True) if type(t) is bytes else t for t in coverage[-1])
        coverage[-1] = dict(zip(Statistics.__struct_encode_fields__, totals, strict=False))
    return msgspec.convert([identity, coverage, *rest], Header)


def get_slot_range(slot_sizes: Sequence[int], section_index: int) -> range:
    """Return the bytes of a slot. `slot_sizes` are payload capacities."""
    start = HEADER_SIZE * section_index + sum(slot_sizes[:section_index])
    return range(start, start + HEADER_SIZE + slot_sizes[section_index])


def create_section(
    identity: Identity,
    coverage: Coverage,
    payload_sizes: PayloadSizes,
    payloads: Payloads,
    section_index: int,
    overflow_offset: int = 0,
) -> Section:
    """Return one section of an object, as a reader would get it."""
    view = payloads.views[section_index]
    position = (section_index, len(view), payloads.checksums[section_index], overflow_offset)
    return Section(Header(identity, coverage, payload_sizes, payloads.digest, *position), view)


def encode_object(
    identity: Identity,
    coverage: Coverage,
    payload_sizes: PayloadSizes,
    payloads: Payloads,
    slot_sizes: Sequence[int],
) -> list[Buffer]:
    """Return the parts of the object, which include views of `payloads`."""
    slots: list[Buffer] = []
    overflow: list[Buffer] = []
    overflow_offset = HEADER_SIZE * len(slot_sizes) + sum(slot_sizes)
    for index, (view, slot_size) in enumerate(zip(payloads.views, slot_sizes, strict=True)):
        section = create_section(
            identity, coverage, payload_sizes, payloads, index, overflow_offset
        )
        header = _encode_header(section.header)
        prefix = PREFIX.pack(MAGIC, FORMAT_VERSION, len(header), xxhash.xxh3_64_intdigest(header))
        inline = view[:slot_size]
        slots += (prefix + header + bytes(HEADER_SIZE - PREFIX.size - len(header)), inline)
        slots.append(bytes(slot_size - len(inline)))
        overflow.append(view[slot_size:])
        overflow_offset += len(overflow[-1])
    return slots + overflow


def decode_header(slot: Buffer, expected_identity: Identity, section_index: int) -> Header:
    """Return the header of a slot, provided that the expected task wrote it on the same parent."""
    task = expected_identity.task
    if len(slot) < HEADER_SIZE:
        raise CorruptObjectError(f"{task} is truncated")
    magic, format_version, size, checksum = PREFIX.unpack_from(slot)
    encoded = slot[PREFIX.size : PREFIX.size + size]
    expected_prefix = (MAGIC, FORMAT_VERSION, xxhash.xxh3_64_intdigest(encoded))
    if (magic, format_version, checksum) != expected_prefix:
        raise CorruptObjectError(f"the header of {task} does not match its checksum")
    header = _parse_header(encoded)
    check_identity(header, expected_identity, section_index)
    return header


def check_identity(header: Header, expected_identity: Identity, section_index: int) -> None:
    if (header.identity, header.section_index) != (expected_identity, section_index):
        raise CorruptObjectError(
            f"expected section {section_index} of {expected_identity}, "
            f"found section {header.section_index} of {header.identity}"
        )


def get_overflow_range(header: Header, slot_size: int) -> range:
    """Return the bytes of the payload that are outside its slot. The range may be empty."""
    return range(header.overflow_offset, header.overflow_offset + header.payload_size - slot_size)


def decode_section(header: Header, slot: Buffer, overflow: Buffer) -> Section:
    inline = memoryview(slot)[HEADER_SIZE : HEADER_SIZE + header.payload_size]
    payload = b"".join((inline, overflow)) if len(inline) and len(overflow) else inline or overflow
    return verify_section(header, payload)


def verify_section(header: Header, payload: Buffer) -> Section:
    if xxhash.xxh3_128_digest(payload) != header.payload_checksum:
        raise CorruptObjectError(
            f"section {header.section_index} of {header.identity.task} does not match its checksum"
        )
    return Section(header, payload)


def decode_object(data: Buffer, identity: Identity, slot_sizes: Sequence[int]) -> list[Section]:
    """Return all sections of a whole object."""
    view = memoryview(data)
    sections = []
    for index, slot_size in enumerate(slot_sizes):
        slot_range = get_slot_range(slot_sizes, index)
        slot = view[slot_range.start : slot_range.stop]
        header = decode_header(slot, identity, index)
        overflow_range = get_overflow_range(header, slot_size)
        overflow = view[overflow_range.start :][: len(overflow_range)]
        sections.append(decode_section(header, slot, overflow))
    return sections
