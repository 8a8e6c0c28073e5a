"""A run as a list of stages. Each has consecutive rounds, and a task graph for them.

Round 0 is the last one before the training, and commits version 0. A training round commits the
version of its index, and the last round commits the result. Further stages before the training have
negative rounds, so that their number changes no version's.
"""

from collections.abc import Sequence
from enum import StrEnum
from itertools import pairwise
from typing import NamedTuple

import msgspec

from scatterfit.core.grid import create_grid
from scatterfit.protocol.topology import (
    EvaluationGraph,
    KeyedExchangeGraph,
    Step,
    Task,
    TaskGraph,
    TrainingGraph,
)
from scatterfit.protocol.working_set_graphs import (
    WorkingSetEvaluationGraph,
    WorkingSetTrainingGraph,
)

JOIN_EXCHANGE = "join"
LOOKUP_EXCHANGE = "lookups"


class StageKind(StrEnum):
    INITIAL = "initial"
    """Has no tasks, because its manifest follows from the spec."""
    KEYED_EXCHANGE = "keyed-exchange"
    """One or more take the place of `INITIAL`. Every later stage may read their answers."""
    TRAINING = "training"
    EVALUATION = "evaluation"
    SCORING = "scoring"
    """The only stage of its run, which has no versions."""


GRAPH_CLASSES: dict[StageKind, type[TaskGraph]] = {
    StageKind.INITIAL: TaskGraph,
    StageKind.KEYED_EXCHANGE: KeyedExchangeGraph,
    StageKind.TRAINING: TrainingGraph,
    StageKind.EVALUATION: EvaluationGraph,
    StageKind.SCORING: EvaluationGraph,
}
WORKING_SET_GRAPH_CLASSES: dict[StageKind, type[TaskGraph]] = {
    StageKind.TRAINING: WorkingSetTrainingGraph,
    StageKind.EVALUATION: WorkingSetEvaluationGraph,
}


class StageSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    kind: StageKind
    round_count: int = 1
    shard_count: int | None = None
    """A stage without a replica may have more shards than the model, which bounds their memory."""
    output_sizes: dict[Step, int] = {}
    """The expected bytes of one shard's `KEYS` and `REPLIES`, which size the slots."""
    checkpoint_interval: int = 1
    """The rounds from one checkpoint to the next: see `Stage.get_checkpoint`."""
    has_working_sets: bool = False
    exchange_name: str = JOIN_EXCHANGE
    """What a keyed exchange computes. It is unique within the run."""
    block_counts: tuple[int, ...] = ()
    """Only for the lookups: the blocks of one source in each dataset. Each is a section of its
    answer. Such replies and answers are large, so they have no relays, and no finished run keeps
    them."""
    task_size: int = 0
    """With `block_counts`, a task's planned memory as the size of `LargeTasks`."""
    has_phases: bool = False
    """See `protocol.phases`. Only the last stage of a fleet before the training may have them."""
    worker_count: int | None = None
    memory_mb: int | None = None
    """None means the value in the job's `[workers]`, as it does for `worker_count`. Consecutive
    stages share a fleet if they have the same two values."""
    warm_up_count: int = 0
    """In the first stage of a later fleet. See `Fleet.warm_up_count`."""


def list_training_stages(
    round_count: int, checkpoint_interval: int = 1, has_working_sets: bool = False
) -> tuple[StageSpec, ...]:
    """Return the stages of a run that only trains and evaluates."""
    training = StageSpec(
        StageKind.TRAINING,
        round_count,
        checkpoint_interval=checkpoint_interval,
        has_working_sets=has_working_sets,
    )
    evaluation = StageSpec(StageKind.EVALUATION, has_working_sets=has_working_sets)
    return StageSpec(StageKind.INITIAL), training, evaluation


class Stage(NamedTuple):
    spec: StageSpec
    rounds: range
    graph: TaskGraph
    base_round_index: int
    """The round before the last training stage so far. Its commit stands for the untrained model,
    and has the revision of the input, if any. A stage before the training has its parent round."""
    fleet_index: int = 0
    """Which of the run's fleets serves the stage. See `Control.list_fleets`."""

    @property
    def kind(self) -> StageKind:
        return self.spec.kind

    @property
    def has_transient_answers(self) -> bool:
        """Whether the answers are deleted with the run's other intermediate objects at its end."""
        return bool(self.spec.block_counts)

    def get_schedule_index(self, round_index: int) -> int:
        """Return the index by which `core.schedule` knows a round."""
        return round_index - self.base_round_index

    def get_checkpoint(self, version: int) -> int:
        """Return the last version up to `version` whose slices are stored whole.

        The first and the last version are checkpoints, so no version needs a warm start's base.
        """
        if version == self.rounds[-1]:
            return version
        return version - (version - self.rounds.start) % self.spec.checkpoint_interval

    def is_checkpoint(self, version: int) -> bool:
        return self.get_checkpoint(version) == version

    def list_retained_inputs(self, version: int) -> list[Task]:
        tasks = (t for shard in self.graph.shards for t in self.graph.list_tasks(version, shard))
        return list(filter(self.is_retained_input, tasks))

    def is_retained_input(self, task: Task) -> bool:
        """Return whether the output of `task` is kept to repeat the merges of its round."""
        if not isinstance(self.graph, TrainingGraph) or self.is_checkpoint(task.round_index):
            return False
        merge = Task(task.round_index, self.graph.merge_step, 0)
        return task.step is self.graph.get_node(merge).input_step


class Topology:
    """The stages of a run. `grid` and `shards` are those of its model."""

    def __init__(
        self, specs: Sequence[StageSpec], shard_count: int, max_one_level_shard_count: int
    ) -> None:
        self.grid = create_grid(shard_count, max_one_level_shard_count)
        self.shards = range(shard_count)
        self.stages: list[Stage] = []
        exchange_count = sum(spec.kind is StageKind.KEYED_EXCHANGE for spec in specs)
        self.first_round_index = start = min(0, 1 - exchange_count)
        fleet_index = 0
        base_index = 0
        for previous, spec in pairwise([specs[0], *specs]):
            if (spec.worker_count, spec.memory_mb) != (previous.worker_count, previous.memory_mb):
                fleet_index += 1
            if spec.kind not in (StageKind.INITIAL, StageKind.EVALUATION):
                base_index = start - 1
            rounds = range(start, start + spec.round_count)
            classes = WORKING_SET_GRAPH_CLASSES if spec.has_working_sets else GRAPH_CLASSES
            grid = create_grid(spec.shard_count or shard_count, max_one_level_shard_count)
            graph = classes[spec.kind](grid)
            if spec.block_counts:  # Its replies are too large to be relayed.
                grid = create_grid(grid.shard_count, grid.shard_count)
                graph = KeyedExchangeGraph(grid, sum(spec.block_counts))
            self.stages.append(Stage(spec, rounds, graph, base_index, fleet_index))
            start = rounds.stop
        self.result_round_index = start - 1
        self.fleet_count = fleet_index + 1

    @property
    def has_initial_stage(self) -> bool:
        """Whether the manifest of round 0 follows from the spec, so that no worker computes it."""
        return self.get_stage(0).kind is StageKind.INITIAL

    def list_exchanges(self) -> list[Stage]:
        return [stage for stage in self.stages if stage.kind is StageKind.KEYED_EXCHANGE]

    def find_exchange(self, name: str) -> Stage | None:
        stages = self.list_exchanges()
        return next((stage for stage in stages if stage.spec.exchange_name == name), None)

    def list_rounds(self, end_round_index: int) -> range:
        """Return the rounds before `end_round_index`."""
        return range(self.first_round_index, end_round_index)

    def get_stage(self, round_index: int) -> Stage:
        """Return the stage of a round. A finished run stays in its last stage."""
        return next(stage for stage in reversed(self.stages) if stage.rounds.start <= round_index)

    def list_fleet_stages(self, fleet_index: int) -> list[Stage]:
        return [stage for stage in self.stages if stage.fleet_index == fleet_index]

    def is_model_fleet(self, fleet_index: int) -> bool:
        """Return whether a fleet needs the model. The earlier ones only prepare its input."""
        return fleet_index == self.fleet_count - 1

    def is_fleet_end(self, round_index: int) -> bool:
        """Return whether another fleet serves the round after `round_index`."""
        return self.get_stage(round_index).fleet_index < self.get_stage(round_index + 1).fleet_index

    def count_fleet_shards(self, fleet_index: int) -> int:
        """Return the most workers that a fleet can use."""
        if self.is_model_fleet(fleet_index):
            return len(self.shards)
        return max(len(stage.graph.shards) for stage in self.list_fleet_stages(fleet_index))

    def get_graph(self, round_index: int) -> TaskGraph:
        return self.get_stage(round_index).graph

    def get_checkpoint(self, version: int) -> int:
        return self.get_stage(version).get_checkpoint(version)

    def get_training_graph(self, version: int) -> TrainingGraph:
        graph = self.get_graph(version)
        assert isinstance(graph, TrainingGraph)
        return graph

    def has_version(self, round_index: int) -> bool:
        """Return whether a round commits a version with slices."""
        return self.get_stage(round_index).kind is StageKind.TRAINING

    def list_versions(self, end_round_index: int) -> list[int]:
        """Return the versions with slices of the rounds before `end_round_index`."""
        return list(filter(self.has_version, range(end_round_index)))
