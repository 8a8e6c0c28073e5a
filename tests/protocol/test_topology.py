from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.protocol.claims import get_worker_index, get_worker_shards
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.stages import GRAPH_CLASSES, StageKind
from scatterfit.protocol.topology import Step, Task, TrainingGraph


def count_contributions(graph, task):
    if task.step is Step.CONTRIBUTION:
        return Counter([task.shard_index])
    inputs = graph.list_inputs(task)
    return sum((count_contributions(graph, source) for source in inputs), Counter())


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.integers(1, 400), st.sampled_from([1, 48]), st.data())
def test_each_slice_sums_each_shard_once(shard_count, threshold, data):
    graph = TrainingGraph(create_grid(shard_count, threshold))
    task = Task(1, Step.SLICE, data.draw(st.integers(0, shard_count - 1)))
    assert count_contributions(graph, task) == Counter(range(shard_count))


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.integers(1, 120), st.sampled_from([1, 48]), st.sampled_from(StageKind))
def test_each_input_is_a_section_of_a_task_of_an_earlier_step(shard_count, threshold, kind):
    graph = GRAPH_CLASSES[kind](create_grid(shard_count, threshold))
    tasks = {task for shard in graph.shards for task in graph.list_tasks(1, shard)}
    steps = list(Step)
    for task in tasks:
        for source in graph.list_inputs(task):
            assert source in tasks
            assert steps.index(source.step) < steps.index(task.step)
            assert graph.get_node(task).input_section_index < graph.get_node(source).section_count


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.integers(1, 1200), st.sampled_from([1, 48]), st.integers(0, 1200))
def test_every_worker_reads_each_delta_once(shard_count, threshold, worker_index):
    graph = TrainingGraph(create_grid(shard_count, threshold))
    tasks = graph.list_update_inputs(1, worker_index)
    slices = [index for task in tasks for index in graph.get_updated_slices(task)]
    assert slices == list(graph.shards)
    assert all(task in graph.list_tasks(1, task.shard_index) for task in tasks)


def test_copies_of_a_bundle_are_in_different_buckets_and_share_its_readers():
    graph = TrainingGraph(create_grid(300))
    keys = KeyLayout("run", [f"bucket-{index}" for index in range(8)], 300)
    for group_index in range(len(graph.grid.slice_groups)):
        tasks = Counter(graph.list_update_inputs(1, index)[group_index] for index in range(300))
        assert list(tasks.values()) == [75] * 4
        assert len({keys.get_output(task, 0).bucket for task in tasks}) == 4


@settings(derandomize=True)
@given(st.integers(1, 300), st.data())
def test_workers_partition_the_shards(shard_count, data):
    worker_count = data.draw(st.integers(1, shard_count))
    blocks = [get_worker_shards(index, shard_count, worker_count) for index in range(worker_count)]
    assert [shard for block in blocks for shard in block] == list(range(shard_count))
    for index, block in enumerate(blocks):
        assert {get_worker_index(shard, shard_count, worker_count) for shard in block} == {index}
