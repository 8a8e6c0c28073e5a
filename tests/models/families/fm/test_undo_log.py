"""An inline log must be indistinguishable from one with entries."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.errors import ModelError
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.stored_matrix import round_to_bfloat16
from scatterfit.kernels.arrays import allocate_rows
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm import undo_log
from scatterfit.models.families.fm.gauss_newton import GaussNewtonRule
from scatterfit.models.families.fm.shape import ROW_SHAPES
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.training import train_batch
from tests.models.helpers import SUMMARY, generate_batch, resolve_configs, split_batch

ROW_COUNT = 1000
BATCH = generate_batch(200)


def train_and_undo(model_type, is_inline, seed, bound):
    """Return the touched hash buckets and their changes, after checking the restored table."""
    shape = ROW_SHAPES[model_type]
    random = np.random.default_rng(seed)
    table = allocate_rows(ROW_COUNT, shape.min_column_count if is_inline else shape.column_count)
    table[:, : shape.value_count] = random.normal(0, 0.1, (ROW_COUNT, shape.value_count))
    table[::3, : shape.parameter_count] = 0
    table[:, shape.parameter_count : shape.value_count] **= 2
    round_to_bfloat16(table)
    expected = table.tobytes()
    log = undo_log.create_undo_log(table, shape, is_inline)
    step_settings = derive_step_settings(resolve_configs(model_type)[1], SUMMARY)
    for batch in split_batch(BATCH, 2):
        train_batch(table, shape, batch, step_settings, 0, log)
        undo_log.flush_undo_log(log)
    parts = range(bound), range(bound, ROW_COUNT)
    touched = np.concatenate([undo_log.list_touched_hash_buckets(log, part) for part in parts])
    changes = undo_log.undo_changes(table, shape, log, touched)
    assert table.tobytes() == expected
    return touched, changes


@settings(deadline=None, derandomize=True, max_examples=20)
@given(st.sampled_from(["fm", "linear"]), st.integers(0, 100), st.integers(0, ROW_COUNT))
def test_both_logs_report_the_same_changes(model_type, seed, bound):
    touched, changes = train_and_undo(model_type, True, seed, bound)
    _, expected_changes = train_and_undo(model_type, False, seed, bound)
    assert np.array_equal(touched, np.unique(BATCH.hashes.astype(np.uint64) * ROW_COUNT >> 32))
    assert [part.tobytes() for part in changes] == [part.tobytes() for part in expected_changes]
    assert not np.array_equal(changes.old_values, changes.new_values)


@pytest.mark.parametrize("has_bfloat16_values", [False, True])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
@pytest.mark.parametrize("is_packed", [False, True])
def test_table_is_restored_when_encoding_fails_midway(
    is_packed, model_type, has_bfloat16_values, monkeypatch
):
    encoding = EncodingSettings(has_bfloat16_values=has_bfloat16_values)
    model = create_model(*resolve_configs(model_type), SUMMARY, create_grid(3), encoding)
    replica = model.create_replica()
    compute_local_update = GaussNewtonRule.compute_local_update
    calls = []
    expected_table = replica.learner.arrays[0].tobytes()
    expected = replica.train_shard([BATCH], 0, [])
    if is_packed:
        replica = model.create_replica()

    def fail_second_block(rule, changes, steps):
        calls.append(changes)
        if len(calls) == 2:
            raise ModelError("second block")
        return compute_local_update(rule, changes, steps)

    monkeypatch.setattr("scatterfit.exchange.table.SPAN_VALUE_COUNT", 1)
    monkeypatch.setattr(GaussNewtonRule, "compute_local_update", fail_second_block)
    with pytest.raises(ModelError, match="second block"):
        replica.train_shard([BATCH], 0, [])
    assert replica.learner.arrays[0].tobytes() == expected_table
    assert replica.train_shard([BATCH], 0, []) == expected
