"""The checksum in the footer of a part of scores. Imports no kernel.

Two attempts of a task need not write the same bytes, so each part carries its own checksum.
"""

import xxhash

from scatterfit.core.buffers import Buffer

CHECKSUM_KEY = "scatterfit"
CHECKSUM_PREFIX = b"scatterfit-part-xxh3:"
CHECKSUM_LENGTH = 32
BLANK_CHECKSUM = CHECKSUM_PREFIX + b"0" * CHECKSUM_LENGTH
"""The value of `CHECKSUM_KEY` in the Parquet metadata before `fill_checksum`."""


def fill_checksum(content: memoryview) -> None:
    offsets = _locate_checksum(content)
    assert offsets is not None
    content[offsets] = _compute_checksum(content, offsets)


def is_part_intact(part: Buffer) -> bool:
    """A part of an earlier release has no checksum, so only its end is checked."""
    content = memoryview(part).cast("B")
    if bytes(content[-4:]) != b"PAR1":
        return False
    offsets = _locate_checksum(content)
    return offsets is None or content[offsets] == _compute_checksum(content, offsets)


def _locate_checksum(content: memoryview) -> slice | None:
    """A Parquet file ends with its footer, the footer's size in 4 bytes, and `PAR1`."""
    footer_start = max(0, len(content) - 8 - int.from_bytes(content[-8:-4], "little"))
    index = bytes(content[footer_start:]).rfind(CHECKSUM_PREFIX)
    start = footer_start + index + len(CHECKSUM_PREFIX)
    return slice(start, start + CHECKSUM_LENGTH) if index >= 0 else None


def _compute_checksum(content: memoryview, offsets: slice) -> bytes:
    digest = xxhash.xxh3_128(content[: offsets.start])
    digest.update(content[offsets.stop :])
    return digest.hexdigest().encode()
