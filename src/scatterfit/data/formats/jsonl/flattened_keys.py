"""Finds the JSON records that `flattened_members.py` refuses. A job does not name their keys."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.flattened_members import FlattenedRows, find_flattened_members
from scatterfit.data.formats.jsonl.json_keys import iterate_records

_KEY_END = rb'(?:[^"\\\n]|\\.)*+"(?=\s*+:\s*+(?!null|""))'


def iterate_flattened_records(
    text: memoryview,
    offsets: NDArray[np.int64],
    arrays: Mapping[str, pa.Array],
    config: DataConfig,
) -> Iterator[FlattenedRows]:
    """Like `find_flattened_rows`, for the JSON records at `offsets`, with the objects `arrays`.

    Only a record with a null object and the text of a flat key is parsed again.
    """
    bounds = np.append(offsets, len(text))
    for name in arrays:
        if not arrays[name].null_count:
            continue
        is_null = arrays[name].is_null().to_numpy(zero_copy_only=False)
        for key, starts in find_flat_keys(text, name).items():
            if name not in find_flattened_members([key], config):
                continue
            rows = np.unique(bounds.searchsorted(starts, "right") - 1)
            rows = rows[rows >= 0]
            indices = []
            for row in rows[is_null[rows]]:
                record_text = str(text[bounds[row] : bounds[row + 1]], "utf-8", "replace")
                if next(iterate_records(record_text), {}).get(key) not in (None, ""):
                    indices.append(row)
            yield FlattenedRows(name, key, np.array(indices, np.int64))


def find_flat_keys(text: memoryview, name: str) -> dict[str, list[int]]:
    """Return the offsets of each key at any depth that starts with `name.` and has a value."""
    offsets = defaultdict(list)
    for prefix in {json.dumps(f"{name}.", ensure_ascii=flag)[:-1] for flag in (True, False)}:
        pattern = re.escape(prefix.encode(errors="replace")) + _KEY_END
        for match in re.finditer(pattern, text):
            offsets[match[0]].append(match.start())
    keys: dict[str, list[int]] = defaultdict(list)
    for quoted_key, starts in offsets.items():
        with suppress(ValueError):  # A malformed record is skipped.
            keys[json.loads(quoted_key)] += starts
    return keys
