"""The checks that make a version combine exactly one contribution per shard."""

from collections.abc import Sequence

import msgspec
import xxhash

from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.sections import Coverage, Header, PayloadSizes


def create_coverage(shard_index: int, object_digest: str, statistics: Statistics) -> Coverage:
    """Return the coverage of one shard's output."""
    contribution_hash = xxhash.xxh3_64_intdigest(f"{shard_index}:{object_digest}".encode())
    return Coverage(shard_index, shard_index + 1, contribution_hash, statistics)


def sum_coverage(headers: Sequence[Header]) -> Coverage:
    """Return the coverage of a sum. The addends must cover consecutive shards, each once."""
    parts = [header.coverage for header in headers]
    for previous, header in zip(parts, headers[1:], strict=False):
        if header.coverage.shard_start != previous.shard_end:
            raise CorruptObjectError(
                f"{header.identity.task} starts at shard {header.coverage.shard_start}, "
                f"expected {previous.shard_end}"
            )
    return Coverage(
        parts[0].shard_start,
        parts[-1].shard_end,
        sum(part.contribution_hash for part in parts) % 2**64,
        sum_statistics(part.statistics for part in parts),
    )


def get_common_coverage(headers: Sequence[Header]) -> Coverage:
    """Return the coverage of slices or bundles, which must all have the same contributions."""
    for header in headers:
        if header.coverage != headers[0].coverage:
            raise CorruptObjectError(
                f"{header.identity.task} and {headers[0].identity.task} sum different contributions"
            )
    return headers[0].coverage


def check_complete(coverage: Coverage, shard_count: int) -> Coverage:
    """Return `coverage`, provided that it includes all shards."""
    if (coverage.shard_start, coverage.shard_end) != (0, shard_count):
        raise CorruptObjectError(
            f"a sum covers shards {coverage.shard_start} to {coverage.shard_end - 1}, "
            f"expected 0 to {shard_count - 1}"
        )
    return coverage


def get_max_payload_sizes(headers: Sequence[Header]) -> PayloadSizes:
    sizes = [msgspec.structs.astuple(header.payload_sizes) for header in headers]
    return PayloadSizes(*map(max, zip(*sizes, strict=True)))
