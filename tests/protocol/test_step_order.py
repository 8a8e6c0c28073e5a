"""`StepOrder` would deadlock if a task read an output of its own or a later step."""

import pytest

from scatterfit.core.grid import create_grid
from scatterfit.protocol.stages import GRAPH_CLASSES, WORKING_SET_GRAPH_CLASSES
from scatterfit.protocol.topology import Step


@pytest.mark.parametrize("max_one_level_shard_count", [1, 32])
def test_every_input_has_an_earlier_step(max_one_level_shard_count, monkeypatch):
    monkeypatch.setattr(
        "scatterfit.protocol.topology.MAX_DIRECT_KEY_SHARD_COUNT", max_one_level_shard_count
    )
    grid = create_grid(9, max_one_level_shard_count)
    graphs = [create_graph(grid) for create_graph in WORKING_SET_GRAPH_CLASSES.values()]
    graphs += [graph.with_pull for graph in graphs]
    graphs += [create_graph(grid) for create_graph in GRAPH_CLASSES.values()]
    edges = {
        (source.step, task.step)
        for graph in graphs
        for shard_index in graph.shards
        for task in graph.list_tasks(1, shard_index)
        for source in graph.list_inputs(task)
    }
    steps = list(Step)
    assert edges
    assert all(steps.index(source) < steps.index(target) for source, target in edges)
    if grid.is_two_level:
        assert {step for edge in edges for step in edge} == set(Step)
