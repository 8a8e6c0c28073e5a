"""Compilation of the join's kernels, with the types of their real arguments."""

import numpy as np
import pyarrow as pa

from scatterfit.data.arrow.row_keys import hash_keys
from scatterfit.data.arrow.row_times import convert_times
from scatterfit.data.features.key_kernels import recover_integers
from scatterfit.preparation.join import owner_kernels, record_kernels


def compile_join_kernels() -> None:
    convert_times(pa.array(["2026-03-01"]), "instant")
    hash_keys(pa.array([1]))
    keys = hash_keys(pa.array(["a"])).view(np.int64)
    recover_integers(keys.view(np.uint64))
    values = np.zeros(1, np.int64)
    records = np.zeros((1, 4), np.int64)
    data = np.frombuffer(b"", np.uint8)
    record_kernels.encode_records(keys, values, values, records.copy(), values.copy())
    record_kernels.decode_records(data, 0, records[0], records[:0])
    record_kernels.encode_entries(values, 0, 1)
    record_kernels.decode_entries(data, 1)
    record_kernels.look_up_flags(values, values, np.zeros(1, np.uint8))
    candidates = owner_kernels.Candidates(values.copy(), np.zeros(2, np.uint32), records)
    owner_kernels.mark_keys(candidates.words, records)
    owner_kernels.insert_rows(candidates, 0, records, 0, 0, 0, np.empty(0, np.int64), 0)
    rule = owner_kernels.LabelRule(2, 0, 0, 0, 0)
    owner_kernels.match_events(candidates, rule, records, values.copy())
    owner_kernels.count_hours(values)
    owner_kernels.count_minutes(records, 1, 0, values)
