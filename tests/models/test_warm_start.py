import numpy as np

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.warm_start import apply_warm_start

SHARDS = range(2)


class MemoryBaseVersion:
    def __init__(self, states):
        copies = [SliceState(bytes(s.parameters), bytes(s.optimizer_state)) for s in states]
        self.slice_count = len(states)
        self.read_state = copies.__getitem__

    def read_parameters(self, slice_index):
        return self.read_state(slice_index).parameters


def run_round(model, replica, states, seed):
    random = np.random.default_rng(seed)
    labels = random.integers(2, size=200).astype(np.float32)
    batch = RowBatch(labels, random.integers(2**32, size=(200, 5), dtype=np.uint32))
    contributions = [replica.train_shard([batch], shard_index, []) for shard_index in SHARDS]
    history = [sum_statistics(part.statistics for part in contributions)]
    results = [
        model.merge_slice(i, states[i], [part.sections[i] for part in contributions], history)
        for i in SHARDS
    ]
    for index, (_, delta) in enumerate(results):
        replica.apply_delta(index, delta)
    return [state for state, _ in results]


def test_warm_start_equals_an_uninterrupted_run_including_its_optimizer_state():
    summary = InputSummary(field_count=5, numeric_count=0, row_count=800, positive_rate=0.5)
    tables = resolve_model(ModelConfig(parameter_count=800), TrainingConfig(shard_count=2), summary)
    model = create_model(*tables, summary, create_grid(2))
    replica = model.create_replica()
    first_states = run_round(model, replica, [None, None], seed=1)
    warm_model = apply_warm_start(model, MemoryBaseVersion(first_states))
    warm_replica = warm_model.create_replica()
    assert warm_replica.compute_digest() == replica.compute_digest()
    expected = run_round(model, replica, first_states, seed=2)
    states = run_round(warm_model, warm_replica, [None, None], seed=2)
    assert warm_replica.compute_digest() == replica.compute_digest()
    assert [bytes(s.optimizer_state) for s in states] == [
        bytes(s.optimizer_state) for s in expected
    ]
