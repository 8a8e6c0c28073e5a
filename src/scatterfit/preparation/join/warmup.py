"""Compilation of the join's kernels, with the types of their real arguments."""

import numpy as np
import pyarrow as pa

from scatterfit.data.arrow.row_keys import hash_keys, observe_key_names
from scatterfit.data.arrow.row_times import convert_times
from scatterfit.data.features.key_kernels import recover_integers
from scatterfit.kernels.arrays import view_read_only
from scatterfit.preparation.join import frequent_keys, owner_kernels, record_kernels, time_kernels
from scatterfit.preparation.join.integer_codes import decode_integers, encode_integers


def compile_join_kernels() -> None:
    convert_times(pa.array(["2026-03-01"]), "instant")
    observe_key_names(pa.array([1]), hash_keys(pa.array([1])))
    recover_integers(hash_keys(pa.array(["a"])))
    values = np.zeros(1, np.int64)
    tags = np.zeros(1, np.uint8)
    records = record_kernels.Records(*np.zeros((4, 1), np.int64))
    decode_integers([encode_integers(values)])

    frequent_keys.group_frequent_keys(records)
    frequent_keys.mark_later_rows(records, values, 1, 0)
    owners = record_kernels.assign_owners(records, 1)
    data, _ = record_kernels.encode_frames(records, owners, values.copy())
    record_kernels.decode_frames(view_read_only(data), 0, 0, 0, records, True)
    record_kernels.encode_entries(values, 0, 1)
    record_kernels.decode_entries(view_read_only(tags), 1)
    record_kernels.look_up_flags(values, values, tags)

    owner_kernels.mark_keys(values.copy(), values, values)
    owner_kernels.tag_candidates(values, records, tags, np.zeros(2, np.int64))
    rows = np.zeros((1, 4), np.int64)
    candidates = owner_kernels.Candidates(np.zeros(2, np.uint32), rows, values.copy())
    chain_rule = owner_kernels.ChainRule(0, 0, 0, values, 0)
    owner_kernels.insert_rows(candidates, 0, records, tags, (1, 2), chain_rule)
    owner_kernels.find_rows(candidates, values, values)
    label_rule = owner_kernels.LabelRule(2, 0, 0, 0, 0)
    owner_kernels.match_events(candidates, label_rule, records, values.copy())

    time_kernels.count_hours(values)
    time_kernels.count_minutes(values, values, 1, 0, values.copy())
    time_kernels.count_bins(view_read_only(values), 1, 0, values.copy())
