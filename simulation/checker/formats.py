"""A second decoder of the storage format, which shares no code with the product."""

import re
import struct
from typing import Any, NamedTuple

import msgspec
import xxhash

HEADER_SIZE = 448
HEADER_PREFIX = struct.Struct("<4sHHQ")
REQUEST_PREFIX = struct.Struct("<QQQ")
TRACE_ENTRY = struct.Struct("<iiiQQ")
OUTPUT_KEY = re.compile(r"(?:rounds|versions)/(-?\d+)/\d+/([a-z-]+)-\d+")


class Envelope(msgspec.Struct):
    format_version: int
    checksum: str
    body: msgspec.Raw


class Record(NamedTuple):
    fields: dict[str, Any]
    digest: str


class Output(NamedTuple):
    """A task's output. `digest` is computed from the payloads, not read from a header."""

    parent_digest: str
    shards: range
    contribution_hash: int
    statistics: dict[str, int]
    payloads: list[bytes]
    digest: str


class TraceEntry(NamedTuple):
    round_index: int
    shard_index: int
    slice_index: int
    attempt_id: int
    parent_fingerprint: int


def decode_record(data: bytes) -> Record:
    envelope = msgspec.json.decode(data, type=Envelope)
    checksum = xxhash.xxh3_128_hexdigest(bytes(envelope.body), envelope.format_version)
    fields = msgspec.json.decode(envelope.body)
    return Record(fields, _compute_digest(fields) if fields.get("original_digest") else checksum)


def _compute_digest(fields: dict[str, Any]) -> str:
    """Hash all that a manifest's round computed. The digest that it states is not trusted."""
    content = fields | {"commit_time": 0.0}
    content.pop("generation", None)
    del content["original_digest"]
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(content))


def decode_output(data: bytes) -> Output:
    """Find the slots by their headers, so that no slot size has to be known."""
    offsets = []
    headers = []
    for match in re.finditer(b"SCFT", data[: -HEADER_PREFIX.size]):
        _, _, size, checksum = HEADER_PREFIX.unpack_from(data, match.start())
        start = match.start() + HEADER_PREFIX.size
        if xxhash.xxh3_64_intdigest(data[start : start + size]) == checksum:
            offsets.append(match.start())
            headers.append(msgspec.msgpack.decode(data[start : start + size]))
    payloads = []
    slot_ends = [*offsets[1:], headers[0][7]]
    for offset, slot_end, header in zip(offsets, slot_ends, headers, strict=True):
        size = header[5]
        overflow_offset = header[7]
        inline = data[offset + HEADER_SIZE : slot_end][:size]
        payloads.append(inline + data[overflow_offset : overflow_offset + size - len(inline)])
    identity, (shard_start, shard_end, contribution_hash, statistics) = headers[0][:2]
    digest = xxhash.xxh3_128_hexdigest(b"".join(map(xxhash.xxh3_128_digest, payloads)))
    return Output(
        identity[3], range(shard_start, shard_end), contribution_hash, statistics, payloads, digest
    )


def remove_request(section: bytes) -> bytes:
    """Return the update in a section of the merge phase of a run with working sets."""
    _, update_size, _ = REQUEST_PREFIX.unpack_from(section)
    return section[REQUEST_PREFIX.size :][:update_size]


def decode_trace(parameters: bytes) -> list[TraceEntry]:
    return [TraceEntry(*values) for values in TRACE_ENTRY.iter_unpack(parameters)]


def get_output_key(round_index: int, generation: int, step: str, shard_index: int) -> str:
    directory = "versions" if step in ("slice", "answer") else "rounds"
    return f"{directory}/{round_index:04}/{generation}/{step}-{shard_index:04}"


def hash_contribution(shard_index: int, digest: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{shard_index}:{digest}".encode())
