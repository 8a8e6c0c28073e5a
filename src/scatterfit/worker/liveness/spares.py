"""When a spare takes the index of a slow worker. See journal/host-choice.md.

A successor that claims as soon as it has its slices still lacks the rows of two rounds, and the
fleet waits for those. A spare follows the commits instead, and reads the rows of a later round.
"""

import math

from scatterfit.protocol.stages import Stage

MAX_SPARE_ROUND_COUNT = 3
"""From the round in which a spare has its slices to the first that it serves."""
LONG_ROUND_SECONDS = 2.0
"""If rounds are longer, it reads its rows in one round less."""
REPEATED_MERGES_PER_ROUND = 10
"""Roughly how many a spare repeats while the fleet serves one round."""
MAX_CANDIDATE_COUNT = 12
MAX_PLAN_COUNT = 2
"""A spare that misses its round again cannot follow such short rounds, and so claims at once."""


def count_candidates(worker_count: int) -> int:
    """The idle environments are mostly those of slow hosts, so a spare needs a wide choice.

    All candidates together cost about as much as two seconds of the fleet.
    """
    return min(math.ceil(worker_count / 2), MAX_CANDIDATE_COUNT)


def count_spare_rounds(stage: Stage, round_index: int) -> int:
    """Return how many rounds a spare could serve that is invoked after `round_index`."""
    repeated_count = round_index - stage.get_checkpoint(round_index)
    ready_index = round_index + repeated_count // REPEATED_MERGES_PER_ROUND + MAX_SPARE_ROUND_COUNT
    return stage.rounds[-1] - ready_index


class SwitchPlanner:
    """Plans nothing for an invocation that is no spare."""

    def __init__(self, is_spare: bool) -> None:
        self._remaining_count = MAX_PLAN_COUNT if is_spare else 0
        self._switch_index: int | None = None

    def plan_switch(self, stage: Stage, round_index: int, round_seconds: float) -> int | None:
        """Return the first round that the spare will serve, or None if that is `round_index`."""
        if self._switch_index is not None and round_index < self._switch_index:
            return self._switch_index
        round_count = MAX_SPARE_ROUND_COUNT - (round_seconds > LONG_ROUND_SECONDS)
        switch_index = round_index + round_count
        checkpoint = stage.get_checkpoint(switch_index - 1)
        if stage.spec.checkpoint_interval > MAX_SPARE_ROUND_COUNT and checkpoint >= round_index:
            switch_index = checkpoint + MAX_SPARE_ROUND_COUNT  # It has to load its slices again.
        if not self._remaining_count or switch_index >= stage.rounds[-1]:
            self.cancel_switch()
        else:
            self._remaining_count -= 1
            self._switch_index = switch_index
        return self._switch_index

    def cancel_switch(self) -> None:
        """Let the spare serve the open round like any successor."""
        self._remaining_count = 0
        self._switch_index = None
