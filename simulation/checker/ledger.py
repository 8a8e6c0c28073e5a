"""What the checker knows about the store after each write."""

import math
import re
from typing import NamedTuple

import xxhash

from simulation.checker.formats import Record
from simulation.history import History


class Violation(NamedTuple):
    promise: int
    """1 to 5, as numbered in docs/design/fault-testing.md."""
    message: str


class Commit(NamedTuple):
    time: float
    manifest: Record
    parameters: list[bytes]
    """Of each slice, at the time of the commit. For a keyed exchange, its answers."""
    object_digests: dict[str, str]
    """By name, what the round has stored under `versions/`."""

    def compute_fingerprint(self) -> int:
        """Return the digest that a replica of the trace model has at this version."""
        return xxhash.xxh3_64_intdigest(b"".join(self.parameters))


class Ledger:
    def __init__(self, history: History) -> None:
        self.history = history
        self.violations: list[Violation] = []
        self.objects: dict[str, bytes] = {}
        """The stored bytes, by key relative to the run's prefix."""
        self.spec: Record | None = None
        self.commits: dict[int, Commit] = {}
        """By round index. The result has the index `round_count + 1`."""
        self.success_time = math.inf
        """When a control record first accepted the result."""
        self.stall_time = math.inf
        """When a control record first said `stalled`."""
        self.first_replay_generations: dict[int, int] = {}
        """By round index. From this generation on, a committed round may be computed again."""
        self.replay_generations: set[int] = set()
        """The generations in which a replay has started."""
        self.replayed_versions: dict[tuple[int, int], float] = {}
        """The time of each replay record, by its version and its generation."""
        self.prune_times: dict[int, float] = {}
        self.swept_answers: set[str] = set()

    @property
    def first_round_index(self) -> int:
        """The last keyed exchange is round 0."""
        kinds = [stage["kind"] for stage in self.get_spec().fields.get("stages", ())]
        return 1 - max(1, kinds.count("keyed-exchange"))

    @property
    def first_result_index(self) -> int:
        """The round of the first evaluation, which may restart the training."""
        return int(self.get_spec().fields["round_count"]) + 1

    @property
    def round_count(self) -> int:
        """The final version, as far as the commits show."""
        commit = self.commits.get(self.first_result_index)
        is_restarted = commit is not None and "evaluation" not in commit.manifest.fields
        return (1 + is_restarted) * self.first_result_index - 1

    def has_version(self, round_index: int) -> bool:
        return round_index > 0 and round_index % self.first_result_index > 0

    @property
    def has_working_sets(self) -> bool:
        stages = self.get_spec().fields.get("stages", ())
        return any(stage.get("has_working_sets") for stage in stages)

    def get_checkpoint(self, version: int) -> int:
        """Return the last version up to `version` whose slices must be stored whole."""
        round_number = version % self.first_result_index
        if version < 0 or round_number in (0, self.first_result_index - 1):
            return version
        stages = self.get_spec().fields.get("stages", ())
        interval = max((stage.get("checkpoint_interval", 1) for stage in stages), default=1)
        return version - (round_number - 1) % interval

    def list_source_rounds(self, version: int) -> range:
        """Return the rounds whose objects make up `version`."""
        return range(self.get_checkpoint(version), version + 1)

    @property
    def shards(self) -> range:
        return range(self.get_spec().fields["shard_count"])

    def get_spec(self) -> Record:
        assert self.spec is not None, "the history has a manifest or an output before its spec"
        return self.spec

    def require(self, condition: object, promise: int, message: str) -> bool:
        """Record a violation unless `condition` holds, and return `condition`."""
        if not condition:
            self.violations.append(Violation(promise, message))
        return bool(condition)

    def is_damaged(self, pattern: str, time: float = math.inf) -> bool:
        """Return whether a key that matches `pattern` was damaged at rest by `time`."""
        damage = self.history.damage
        return any(item.time <= time and re.search(pattern, item.key) for item in damage)

    def get_commit_time(self, round_index: int) -> float:
        return self.commits[round_index].time if round_index in self.commits else math.inf

    def get_latest_version(self, time: float = math.inf) -> int:
        versions = (index for index, commit in self.commits.items() if commit.time <= time)
        return max(filter(self.has_version, versions), default=0)
