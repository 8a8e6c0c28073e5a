"""The task graph of a round: which tasks exist, and what each one reads."""

from enum import StrEnum
from typing import NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid, create_grid, split_evenly

DELTA_SECTION, PARAMETER_SECTION, OPTIMIZER_SECTION = range(3)
SUMMARY_SECTION, ANSWER_SECTION = range(2)
READERS_PER_BUNDLE = 64
"""All readers request a bundle at once, so more of them would queue at its store server."""
MAX_DIRECT_KEY_SHARD_COUNT = 900
"""Up to this many shards, a request per pair costs less than moving all keys through relays."""


class Step(StrEnum):
    """The kind of a task, named after its output.

    A task reads only outputs of steps that are declared before its own. `StepOrder` relies on that.
    """

    KEYS = "keys"
    RELAYED_KEYS = "relayed-keys"
    REPLIES = "replies"
    RELAYED_REPLIES = "relayed-replies"
    ANSWER = "answer"
    REQUESTS = "requests"
    MERGED_REQUESTS = "merged-requests"
    ROWS = "rows"
    RELAYED_ROWS = "relayed-rows"
    CONTRIBUTION = "contribution"
    EVALUATION = "evaluation"
    PARTIAL_SUM = "partial-sum"
    SLICE = "slice"
    BUNDLE = "bundle"
    NEXT_ROWS = "next-rows"
    RELAYED_NEXT_ROWS = "relayed-next-rows"
    MANIFEST = "manifest"


class Task(NamedTuple):
    """A function of stored objects with exactly one output key. Any worker can run it."""

    round_index: int
    step: Step
    shard_index: int
    """The shard whose worker normally runs the task. For a slice, also the slice index."""

    def __str__(self) -> str:
        return f"{self.step} {self.shard_index} of round {self.round_index}"


class Node(NamedTuple):
    """A task's number of output sections, and the section that it reads from each input."""

    section_count: int = 1
    input_step: Step = Step.MANIFEST
    input_shards: range | tuple[int, ...] = ()
    input_section_index: int = 0


class TaskGraph:
    """The tasks of each round of a stage."""

    retained_steps: tuple[Step, ...] = ()
    """The steps whose outputs later rounds read, so that garbage collection must keep them."""

    def __init__(self, grid: Grid) -> None:
        self.grid = grid
        self.shards = range(grid.shard_count)
        self._nodes: dict[Step, dict[int, Node]] = {}

    @property
    def first_step(self) -> Step:
        return next(iter(self._nodes), Step.MANIFEST)

    @property
    def row_steps(self) -> tuple[Step, ...]:
        """The steps that read input rows. The last one consumes them."""
        return (self.first_step,)

    def list_tasks(self, round_index: int, shard_index: int) -> list[Task]:
        """Return the tasks that belong to a shard, each after those that it depends on."""
        steps = (step for step, nodes in self._nodes.items() if shard_index in nodes)
        return [Task(round_index, step, shard_index) for step in steps]

    def list_inputs(self, task: Task) -> list[Task]:
        """Return the tasks of the same round whose outputs `task` reads, in summation order."""
        node = self.get_node(task)
        return [Task(task.round_index, node.input_step, shard) for shard in node.input_shards]

    def get_node(self, task: Task) -> Node:
        if task.step is Step.MANIFEST and task.step not in self._nodes:  # Every worker derives it.
            return Node(1, self.row_steps[-1], self.shards)
        return self._nodes[task.step][task.shard_index]

    def get_grid(self, source: Step) -> Grid:
        """Return the grid along which the outputs of a step reach all shards."""
        return self.grid

    def _add_row_step(self, step: Step, section_count: int) -> None:
        self._nodes[step] = dict.fromkeys(self.shards, Node(section_count))

    def _add_all_to_all(self, source: Step, relay: Step, target: Step, section_count: int) -> None:
        """Let each `target` task read its part of every `source` task's output.

        A source has a section per slice group. With two levels, a `relay` task reads that section
        from a shard group, and writes one per slice of the group.
        """
        grid = self.get_grid(source)
        shard_groups = grid.shard_groups
        columns = list(enumerate(grid.slice_groups))
        if not grid.is_two_level:
            self._nodes[target] = {
                index: Node(section_count, source, self.shards, index) for index in self.shards
            }
            return
        self._nodes[relay] = {
            shards[column]: Node(len(slices), source, shards, column)
            for shards in shard_groups
            for column, slices in columns
        }
        self._nodes[target] = {}
        for column, slices in columns:
            relays = tuple(shards[column] for shards in shard_groups)
            for section_index, index in enumerate(slices):
                self._nodes[target][index] = Node(section_count, relay, relays, section_index)

    def _add_commit(self, source: Step) -> None:
        """Let shard 0 commit the round, from the first section of every `source` task's output."""
        self._nodes[Step.MANIFEST] = {0: Node(1, source, self.shards)}


def count_bundle_copies(grid: Grid) -> int:
    """Return how many tasks write the same bundle. Each shard runs at most one bundle task."""
    return max(1, grid.shard_count // max(READERS_PER_BUNDLE, len(grid.slice_groups)))


class TrainingGraph(TaskGraph):
    """Scatter-reduce. Only a two-level grid has partial sums and bundles."""

    retained_steps = (Step.SLICE, Step.BUNDLE)
    """Bundles are the fastest way for a cold worker to catch up."""
    merge_step = Step.SLICE
    """The step whose tasks merge the slices."""

    def __init__(self, grid: Grid) -> None:
        super().__init__(grid)
        group_count = len(grid.slice_groups)
        self._bundle_copy_count = count_bundle_copies(grid)
        owners = split_evenly(grid.shard_count, group_count * self._bundle_copy_count)
        # An owner's index selects the bucket, so the copies of a bundle have distant owners.
        self._update_groups = {
            part.start: grid.slice_groups[index % group_count] for index, part in enumerate(owners)
        }
        self._add_row_step(Step.CONTRIBUTION, group_count)
        self._add_all_to_all(Step.CONTRIBUTION, Step.PARTIAL_SUM, Step.SLICE, section_count=3)
        if grid.is_two_level:
            self._nodes[Step.BUNDLE] = {
                owner: Node(1 + len(slices), Step.SLICE, slices, DELTA_SECTION)
                for owner, slices in self._update_groups.items()
            }

    def extract_update(self, section: Buffer) -> Buffer:
        """Return the part of a merge task's input that `Model.merge_slice` takes."""
        return section

    def get_updated_slices(self, task: Task) -> range:
        """Return the slices whose deltas are in the output of one of `list_update_inputs`."""
        return self._update_groups[task.shard_index]

    def list_update_inputs(self, round_index: int, worker_index: int) -> list[Task]:
        """Return the tasks from whose outputs a worker reads a round's deltas, in slice order."""
        step = Step.BUNDLE if self.grid.is_two_level else Step.SLICE
        count = len(self.grid.slice_groups)
        owners = list(self._update_groups)[worker_index % self._bundle_copy_count * count :]
        return [Task(round_index, step, owner) for owner in owners[:count]]


class EvaluationGraph(TaskGraph):
    def __init__(self, grid: Grid) -> None:
        super().__init__(grid)
        self._add_row_step(Step.EVALUATION, section_count=1)
        self._add_commit(Step.EVALUATION)


class KeyedExchangeGraph(TaskGraph):
    """Keys go to their owners, and the far smaller replies return along the merge phase's path.

    An answer also reads the last section of its own source's keys.
    """

    retained_steps = (Step.ANSWER,)

    def __init__(self, grid: Grid, content_count: int = 1) -> None:
        """An answer has `content_count` sections after its summary."""
        super().__init__(grid)
        group_count = len(grid.slice_groups)
        self._key_grid = create_grid(grid.shard_count, MAX_DIRECT_KEY_SHARD_COUNT)
        self._add_row_step(Step.KEYS, len(self._key_grid.slice_groups) + 1)
        self._add_all_to_all(Step.KEYS, Step.RELAYED_KEYS, Step.REPLIES, group_count)
        self._add_all_to_all(Step.REPLIES, Step.RELAYED_REPLIES, Step.ANSWER, 1 + content_count)
        self._add_commit(Step.ANSWER)

    def get_grid(self, source: Step) -> Grid:
        return self._key_grid if source is Step.KEYS else self.grid
