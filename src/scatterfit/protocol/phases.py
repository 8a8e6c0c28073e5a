"""The phases of a wide keyed exchange. Each has a launch of its own. See journal/join-cost.md.

An all-to-all step waits for the slowest task of the step before it. So that the fleet is not billed
for that time, its workers exit after their tasks of a phase, and the core workers launch the next.
Phases affect only liveness: the round's tasks and objects are the same, and a worker of a later
phase still runs each earlier task of its shards whose output is missing.
"""

import msgspec

from scatterfit.protocol.topology import Step

LAST_STEPS = (Step.KEYS, Step.REPLIES, Step.MANIFEST)
"""Of each phase."""
MAX_LAST_PHASE_WORKER_COUNT = 32
"""The replies are small, so the tasks after them mostly wait for requests."""


class Phase(msgspec.Struct, frozen=True, omit_defaults=True):
    """A phase after the first, whose launcher has seen all outputs of the previous one."""

    round_index: int
    generation: int
    index: int
    has_large_replies: bool = False
    """If so, the last phase needs the whole fleet too."""

    def limit_worker_count(self, worker_count: int) -> int:
        is_last = self.index == len(LAST_STEPS) - 1
        return (
            min(worker_count, MAX_LAST_PHASE_WORKER_COUNT)
            if is_last and not self.has_large_replies
            else worker_count
        )
