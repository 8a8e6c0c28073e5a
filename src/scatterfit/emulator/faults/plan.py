"""Decides which request gets which fault. It executes none of them."""

import math
import re
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.faults import FaultRule
from scatterfit.emulator.faults.log import Entry, FaultLog

LASTING_FAULTS = {"cut_off", "delayed_visibility", "not_found", "slow_down", "outage", "full_disk"}
"""These also affect later requests."""
_WORKER_FAULTS = {"kill", "pause", "cut_off"}


class Target(NamedTuple):
    """A request. `environment_id` is None unless a worker sent it to the store."""

    run_id: str
    method: str
    key: str
    environment_id: int | None = None


@dataclass
class _RuleState:
    skipped_count: int = 0
    total_count: int = 0
    current_count: int = 0
    backoff_end_time: float = 0.0
    has_started: bool = False
    has_ended: bool = False


class FaultPlan:
    """All plans on the same log agree on every count."""

    def __init__(self, rules: Sequence[FaultRule], log: FaultLog, generator: Random) -> None:
        self.rules = rules
        self.generator = generator
        self._log = log
        self._states: dict[tuple[str, int], _RuleState] = defaultdict(_RuleState)
        self._lasting: list[Entry] = []

    def select_rules(self, target: Target) -> list[int]:
        """Return the indices of the rules that match `target`, whatever their state is."""
        return [
            index
            for index, rule in enumerate(self.rules)
            if _matches_request(rule, target) and self.generator.random() < rule.probability
        ]

    def is_available(self, rule_index: int, run_id: str) -> bool:
        """Return whether the rule is active and has faults left."""
        self._read_log()
        rule = self.rules[rule_index]
        state = self._states[run_id, rule_index]
        return (
            (rule.after is None or state.has_started)
            and state.current_count < (rule.count or math.inf)
            and time.time() >= state.backoff_end_time
        )

    def claim_fault(self, rule_index: int, target: Target) -> Entry | None:
        """Count a match of the rule. Return its entry if the caller must inject the fault."""
        rule = self.rules[rule_index]
        with self._log.hold_lock():
            if not self.is_available(rule_index, target.run_id):
                return None
            entry = self._create_entry(rule_index, target)
            if self._states[target.run_id, rule_index].skipped_count < rule.skip_count:
                self._log.append_entry(replace(entry, event="skipped"))
                return None
            if rule.seconds is not None and rule.max_seconds is not None:
                entry = replace(
                    entry, seconds=self.generator.uniform(rule.seconds, rule.max_seconds)
                )
            self._log.append_entry(entry)
        return entry

    def record_write(self, target: Target) -> None:
        """Notify the rules whose `after`, `until` or `per` matches an applied write."""
        for index, rule in enumerate(self.rules):
            for event in ("after", "until", "per"):
                pattern = getattr(rule, event)
                if pattern is not None and re.search(pattern, target.key):
                    self._log.append_entry(replace(self._create_entry(index, target), event=event))

    def is_in_effect(self, entry: Entry) -> bool:
        """Return whether neither `seconds` nor `until` has ended the fault."""
        self._read_log()
        has_expired = entry.seconds is not None and time.time() >= entry.time + entry.seconds
        return not (has_expired or self._states[entry.run_id, entry.rule_index].has_ended)

    def list_lasting_faults(self) -> list[Entry]:
        self._read_log()
        for entry in [entry for entry in self._lasting if not self.is_in_effect(entry)]:
            self._lasting.remove(entry)
        return list(self._lasting)

    def _create_entry(self, rule_index: int, target: Target) -> Entry:
        rule = self.rules[rule_index]
        return Entry(
            event="injected",
            time=time.time(),
            run_id=target.run_id,
            rule_index=rule_index,
            fault=rule.fault,
            key=target.key,
            environment_id=target.environment_id,
            seconds=rule.seconds,
        )

    def _read_log(self) -> None:
        for entry in self._log.read_new_entries():
            state = self._states[entry.run_id, entry.rule_index]
            state.skipped_count += entry.event == "skipped"
            state.has_started |= entry.event == "after"
            state.has_ended |= entry.event == "until"
            if entry.event == "per":
                state.current_count = 0
            elif entry.event == "injected":
                self._count_fault(state, entry)

    def _count_fault(self, state: _RuleState, entry: Entry) -> None:
        backoff = self.rules[entry.rule_index].backoff_seconds * 2 ** min(state.total_count, 32)
        state.backoff_end_time = entry.time + backoff * Random(entry.time).uniform(0.5, 1.5)
        state.total_count += 1
        state.current_count += 1
        if entry.fault in LASTING_FAULTS:
            self._lasting.append(entry)


def _matches_request(rule: FaultRule, target: Target) -> bool:
    if target.method == "INVOKE":
        is_applicable = rule.get_method() == "INVOKE"
    else:
        has_subject = target.environment_id is not None or rule.fault not in _WORKER_FAULTS
        is_applicable = has_subject and rule.get_method() in (target.method, "ANY")
    return is_applicable and re.search(rule.key, target.key) is not None
