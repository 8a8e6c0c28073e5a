"""Refuses JSON records from which a key of the job has disappeared. See journal/json-keys.md."""

from collections.abc import Callable, Mapping
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.jsonl.json_kernels import Bytes, Integers
from scatterfit.data.formats.jsonl.nested_keys import iterate_new_values
from scatterfit.data.json_paths import MAX_KEY_COUNT, check_renamed_key, split_sibling_keys
from scatterfit.data.schema import is_optional, list_source_names
from scatterfit.errors import InvalidInputError

MAX_GAP_ROW_COUNT = 1000
"""So many consecutive records do not lack a usual key by chance."""


class Gap(NamedTuple):
    """Consecutive records that lack one key."""

    row_count: int = 0
    pending_checks: tuple[Callable[[], bool], ...] = ()
    """Each tells whether the key could change how some of them are trained on. They run a query,
    so they wait until the gap is long."""


def count_last_gap(
    previous: Gap, is_absent: NDArray[np.bool_], is_needed: Callable[[slice], bool]
) -> Gap | None:
    """Return the gap in which a batch ends, or None if it has a long gap that needs the key."""
    bounds = np.flatnonzero(np.diff(is_absent, prepend=False, append=False))
    starts, ends = bounds[::2], bounds[1::2]
    sizes = ends - starts + previous.row_count * (starts == 0)
    gap = Gap()
    for index in np.flatnonzero((sizes > MAX_GAP_ROW_COUNT) | (ends == len(is_absent))):
        rows = slice(int(starts[index]), int(ends[index]))
        checks: tuple[Callable[[], bool], ...] = () if rows.start else previous.pending_checks
        checks += (partial(is_needed, rows),)
        is_long = sizes[index] > MAX_GAP_ROW_COUNT
        if is_long and any(check() for check in checks):
            return None
        gap = Gap(int(sizes[index]), () if is_long else checks)
    return gap if is_absent[-1] else Gap()


def create_gap_error(file_name: str, key: str) -> InvalidInputError:
    """Return the error for a gap that `count_last_gap` has found."""
    return InvalidInputError(
        f"{file_name}: the first rows have the key {key!r}, on which the filter, weight or time "
        f"depends, but more than {MAX_GAP_ROW_COUNT} consecutive rows lack it. If it was renamed, "
        "read both names with coalesce. If rows may lack it, list it in data.optional_columns"
    )


class RenameDetector:
    """Applies `check_renamed_key` to the batches of one file to score."""

    def __init__(self, file_name: str, config: DataConfig) -> None:
        features = get_features(config)
        self._file_name = file_name
        self._known_keys = features.json_keys if features.version >= 5 else {}
        self._added_keys = {
            name: set[str]()
            for name in list_source_names(config, has_label=False)
            if "." in name
            and name.partition(".")[2] in self._known_keys.get(name.partition(".")[0], ())
            and not is_optional(name, config)
        }
        """For each nested column, the keys that have occurred beside it."""

    def check_batch(
        self, text: Bytes, members: Mapping[str, Integers], columns: Mapping[str, pa.Array]
    ) -> None:
        """`members` has the spans in `text` of the top-level keys."""
        for name, added_keys in self._added_keys.items():
            parent, _, path = name.partition(".")
            is_null = columns[name].is_null().to_numpy(zero_copy_only=False)
            values = [
                value
                for spans in (members[parent][is_null], members[parent][~is_null])
                for value in islice(iterate_new_values(text, spans), MAX_KEY_COUNT)
            ]
            new_keys, sibling_keys = split_sibling_keys(values, path)
            added_keys |= sibling_keys
            new_keys.difference_update(self._known_keys[parent], added_keys)
            check_renamed_key(self._file_name, name, new_keys)
