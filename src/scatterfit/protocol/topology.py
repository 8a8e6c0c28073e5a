"""The task graph of a run.

Round 0 is only the manifest of version 0. Rounds 1 to `round_count` train. The round after them
evaluates the last version and commits the result.
"""

from enum import StrEnum
from typing import NamedTuple

from scatterfit.core.grid import Grid, split_evenly

DELTA_SECTION, PARAMETER_SECTION, OPTIMIZER_SECTION = range(3)
READERS_PER_BUNDLE = 64
"""All readers request a bundle at once, so more of them would queue at its store server."""


class RoundKind(StrEnum):
    INITIAL = "initial"
    TRAINING = "training"
    EVALUATION = "evaluation"


def get_round_kind(round_index: int, round_count: int) -> RoundKind:
    """Return the kind of a round in a run with `round_count` training rounds."""
    if round_index == 0:
        return RoundKind.INITIAL
    return RoundKind.TRAINING if round_index <= round_count else RoundKind.EVALUATION


class Step(StrEnum):
    """The kind of a task, named after its output."""

    CONTRIBUTION = "contribution"
    EVALUATION = "evaluation"
    PARTIAL_SUM = "partial-sum"
    SLICE = "slice"
    BUNDLE = "bundle"
    MANIFEST = "manifest"


_FIRST_STEPS = {
    RoundKind.INITIAL: Step.MANIFEST,
    RoundKind.TRAINING: Step.CONTRIBUTION,
    RoundKind.EVALUATION: Step.EVALUATION,
}


class Task(NamedTuple):
    """A function of stored objects with exactly one output key. Any worker can run it."""

    round_index: int
    step: Step
    shard_index: int
    """The shard whose worker normally runs the task. For a slice, also the slice index."""

    def __str__(self) -> str:
        return f"{self.step} {self.shard_index} of round {self.round_index}"


def count_bundle_copies(grid: Grid) -> int:
    """Return how many tasks write the same bundle. Each shard runs at most one bundle task."""
    return max(1, grid.shard_count // max(READERS_PER_BUNDLE, len(grid.slice_groups)))


class Topology:
    """Which tasks exist and what each one reads."""

    def __init__(self, grid: Grid, round_count: int) -> None:
        self.grid = grid
        self.round_count = round_count
        self.result_round_index = round_count + 1
        self.shards = range(grid.shard_count)
        self._shard_group_of = [group for group in grid.shard_groups for _ in group]
        self._slice_group_index_of = [
            index for index, group in enumerate(grid.slice_groups) for _ in group
        ]
        group_count = len(grid.slice_groups)
        self._bundle_copy_count = count_bundle_copies(grid)
        owners = split_evenly(grid.shard_count, group_count * self._bundle_copy_count)
        # An owner's index selects the bucket, so the copies of a bundle have distant owners.
        self._update_groups = {
            part.start: grid.slice_groups[index % group_count] for index, part in enumerate(owners)
        }

    def get_round_kind(self, round_index: int) -> RoundKind:
        return get_round_kind(round_index, self.round_count)

    def get_first_step(self, round_index: int) -> Step:
        """Return the step that reads input rows."""
        return _FIRST_STEPS[self.get_round_kind(round_index)]

    def get_commit_task(self, round_index: int) -> Task:
        return Task(round_index, Step.MANIFEST, 0)

    def get_updated_slices(self, task: Task) -> range:
        """Return the slices whose deltas are in the output of one of `list_update_inputs`."""
        return self._update_groups[task.shard_index]

    def list_tasks(self, round_index: int, shard_index: int) -> list[Task]:
        """Return the tasks that belong to a shard, each after those that it depends on.

        The manifest of a training round is no shard's task, since every worker derives it.
        """
        steps = [self.get_first_step(round_index)]
        if self.get_round_kind(round_index) is RoundKind.TRAINING:
            is_two_level = self.grid.is_two_level
            if is_two_level and self._get_column(shard_index) < len(self.grid.slice_groups):
                steps.append(Step.PARTIAL_SUM)
            steps.append(Step.SLICE)
            if is_two_level and shard_index in self._update_groups:
                steps.append(Step.BUNDLE)
        elif shard_index == 0:
            steps.append(Step.MANIFEST)
        return [Task(round_index, step, shard_index) for step in steps]

    def list_inputs(self, task: Task) -> list[Task]:
        """Return the tasks of the same round whose outputs `task` reads, in summation order."""
        round_index, step, index = task
        first_step = self.get_first_step(round_index)
        if step is Step.PARTIAL_SUM:
            return [Task(round_index, first_step, shard) for shard in self._shard_group_of[index]]
        if step is Step.SLICE and self.grid.is_two_level:
            column = self._slice_group_index_of[index]
            groups = self.grid.shard_groups
            return [Task(round_index, Step.PARTIAL_SUM, group[column]) for group in groups]
        if step is Step.BUNDLE:
            return [Task(round_index, Step.SLICE, owner) for owner in self.get_updated_slices(task)]
        if step is first_step:
            return []
        return [Task(round_index, first_step, shard) for shard in self.shards]

    def get_input_section_index(self, task: Task) -> int:
        """Return the section that `task` reads from each of its inputs."""
        if task.step is Step.PARTIAL_SUM:
            return self._get_column(task.shard_index)
        if task.step is Step.SLICE and self.grid.is_two_level:
            group = self.grid.slice_groups[self._slice_group_index_of[task.shard_index]]
            return task.shard_index - group.start
        return task.shard_index if task.step is Step.SLICE else 0

    def get_section_count(self, task: Task) -> int:
        """Return the number of sections in the output of `task`."""
        if task.step is Step.CONTRIBUTION:
            return len(self.grid.slice_groups)
        if task.step is Step.PARTIAL_SUM:
            return len(self.grid.slice_groups[self._get_column(task.shard_index)])
        if task.step is Step.BUNDLE:
            return 1 + len(self.get_updated_slices(task))
        return 3 if task.step is Step.SLICE else 1

    def list_update_inputs(self, round_index: int, worker_index: int) -> list[Task]:
        """Return the tasks from whose outputs a worker reads a round's deltas, in slice order."""
        step = Step.BUNDLE if self.grid.is_two_level else Step.SLICE
        count = len(self.grid.slice_groups)
        owners = list(self._update_groups)[worker_index % self._bundle_copy_count * count :]
        return [Task(round_index, step, owner) for owner in owners[:count]]

    def _get_column(self, shard_index: int) -> int:
        return shard_index - self._shard_group_of[shard_index].start
