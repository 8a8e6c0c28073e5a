"""The task graphs in which a shard holds only its working set: the table rows that it touches.

A shard sends a *request* with its keys to each slice's owner, along the path of the merge phase.
The owner's *response* has those rows, and returns along the same path.
"""

import copy
from functools import cached_property
from typing import NamedTuple, Self

from scatterfit.core.buffers import Buffer, split_parts
from scatterfit.core.grid import Grid
from scatterfit.protocol.topology import EvaluationGraph, Node, Step, TaskGraph, TrainingGraph


class RowPath(NamedTuple):
    """The steps from a request to its response. One level has no merge and no relay."""

    request: Step
    merged_request: Step
    response: Step
    relayed_response: Step


PULL_PATH = RowPath(Step.REQUESTS, Step.MERGED_REQUESTS, Step.ROWS, Step.RELAYED_ROWS)
"""At the start of a round, for that round."""
UPDATE_PATH = RowPath(Step.CONTRIBUTION, Step.PARTIAL_SUM, Step.NEXT_ROWS, Step.RELAYED_NEXT_ROWS)
"""Within the merge and update phases, for the next round."""


class WorkingSetGraph(TaskGraph):
    has_pull = False
    """Whether the round begins with the steps of `PULL_PATH`."""

    @cached_property
    def with_pull(self) -> Self:
        """This graph, preceded by the steps of `PULL_PATH`."""
        graph = copy.copy(self)
        graph.has_pull = True
        graph._nodes = {}
        graph._add_row_step(PULL_PATH.request, len(self.grid.slice_groups))
        graph._add_responses(PULL_PATH)
        graph._nodes |= self._nodes
        graph._nodes[self.first_step] = {
            index: self.get_response_node(PULL_PATH, index)._replace(
                section_count=node.section_count
            )
            for index, node in self._nodes[self.first_step].items()
        }
        return graph

    @property
    def row_steps(self) -> tuple[Step, ...]:
        steps = (Step.REQUESTS, Step.CONTRIBUTION, Step.EVALUATION)
        return tuple(step for step in steps if step in self._nodes)

    def get_response_node(self, path: RowPath, shard_index: int) -> Node:
        """Return the sections from which a shard reads its responses, in slice order."""
        grid = self.grid
        if not grid.is_two_level:
            return Node(1, path.response, self.shards, shard_index)
        shards = self._get_shard_group(shard_index)
        relays = shards[: len(grid.slice_groups)]
        return Node(1, path.relayed_response, relays, shard_index - shards.start)

    def get_relayed_column(self, shard_index: int) -> int:
        """Return the index of the slice group for which a shard merges requests and relays."""
        return shard_index - self._get_shard_group(shard_index).start

    def _get_shard_group(self, shard_index: int) -> range:
        return next(group for group in self.grid.shard_groups if shard_index in group)

    def _add_responses(self, path: RowPath) -> None:
        """Let each owner respond once to each of its inputs, and each relay split that."""
        grid = self.grid
        input_count = len(grid.shard_groups) if grid.is_two_level else grid.shard_count
        self._add_all_to_all(path.request, path.merged_request, path.response, input_count)
        if grid.is_two_level:
            self._nodes[path.relayed_response] = {
                shards[column]: Node(len(shards), path.response, slices, group_index)
                for group_index, shards in enumerate(grid.shard_groups)
                for column, slices in enumerate(grid.slice_groups)
            }


class WorkingSetTrainingGraph(WorkingSetGraph, TrainingGraph):
    """Each section of the merge phase has an update, and a request."""

    merge_step = Step.NEXT_ROWS

    def __init__(self, grid: Grid) -> None:
        TaskGraph.__init__(self, grid)
        self._add_row_step(Step.CONTRIBUTION, len(grid.slice_groups))
        self._add_responses(UPDATE_PATH)

    def extract_update(self, section: Buffer) -> Buffer:
        return split_parts(section)[0]


class WorkingSetEvaluationGraph(WorkingSetGraph, EvaluationGraph):
    """It always pulls, so that the last version does not depend on the holdout."""
