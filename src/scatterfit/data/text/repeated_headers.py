"""The signature by which the parser recognizes a header that is repeated among the rows."""

from collections.abc import Sequence

import numpy as np

from scatterfit.data.features.column_kernels import hash_strings
from scatterfit.data.schema import HeaderSignature


def compute_header_signature(names: Sequence[str]) -> HeaderSignature | None:
    """Return None if the names are column numbers, as in `0,1,2`, which a valid row may equal."""
    tokens = [name.encode(errors="surrogateescape").strip(b" ") for name in names]
    if all(token.isdigit() for token in tokens if token):
        return None
    offsets = np.cumsum([0, *map(len, tokens)], dtype=np.int64)
    padded_text = np.frombuffer(bytearray(b"".join(tokens) + bytes(8)), np.uint8)
    hash_sum = int(hash_strings(0, offsets, padded_text).sum(dtype=np.int64))
    initials = {ord(" "), *(token[0] for token in tokens if token)}
    return HeaderSignature(hash_sum, bytes(sorted(initials)))
