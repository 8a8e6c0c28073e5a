"""The rules behind the values of `emulator.faults`. journal/fault-injection.md has the reasons."""

from typing import Any

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.faults import FaultRule

_MANIFEST = r"/manifests/\d+\.json$"
_LOG_KEY = r"^(?!runs/)|^runs/[^/]+/inputs/"
_DATA_KEY = r"^runs/[^/]+/(inputs|rounds|versions)/"
_INTERMEDIATE_KEY = r"^runs/[^/]+/rounds/\d+/"


def _create_store_rule(fault: str, probability: float, **fields: Any) -> FaultRule:
    """The count is bounded in each round, so that every round eventually runs without faults."""
    defaults: dict[str, Any] = {"key": "^runs/", "per": _MANIFEST}
    return FaultRule(fault=fault, probability=probability, **(defaults | fields))


def _create_invoke_rule(fault: str, probability: float, **fields: Any) -> FaultRule:
    return FaultRule(fault=fault, method="INVOKE", probability=probability, count=0, **fields)


CHAOS_RULES = (
    _create_store_rule("kill", 0.03, timing="random", backoff_seconds=3),
    _create_store_rule("pause", 0.02, seconds=1, max_seconds=8, backoff_seconds=5),
    _create_store_rule("cut_off", 0.015, seconds=1, max_seconds=5, backoff_seconds=8),
    _create_store_rule("slow_down", 0.01, seconds=0.5, max_seconds=3, backoff_seconds=15),
    _create_store_rule("full_disk", 0.01, seconds=0.3, max_seconds=1.5, backoff_seconds=15),
    _create_store_rule("store_restart", 0.01, seconds=0.1, max_seconds=1, backoff_seconds=15),
    _create_store_rule("corrupt_object", 0.02, key=_INTERMEDIATE_KEY, backoff_seconds=8),
    _create_store_rule("conflict", 0.04, count=8),
    _create_store_rule("internal_error", 0.04, timing="after", count=8),
    _create_store_rule("reset", 0.04, timing="random", count=8),
    _create_store_rule("late_write", 0.03, seconds=0.5, max_seconds=4, count=3),
    _create_store_rule("delayed_visibility", 0.03, seconds=0.1, max_seconds=1, count=3),
    _create_store_rule("internal_error", 0.005, method="ANY", count=16),
    _create_store_rule("truncated_body", 0.01, key="", count=16),
    _create_store_rule("corrupt_body", 0.01, count=4),
    _create_store_rule("corrupt_body", 0.03, key=_LOG_KEY, count=2),
    _create_store_rule("not_found", 0.01, key=_DATA_KEY, seconds=0.1, max_seconds=1.5, count=2),
    _create_store_rule("corrupt_upload", 0.04, method="ANY", count=8),
    _create_invoke_rule("throttle", 0.1),
    _create_invoke_rule("drop", 0.05, key="worker", backoff_seconds=8),
    _create_invoke_rule("duplicate", 0.1),
    _create_invoke_rule("kill", 0.05, key="worker", seconds=0.1, max_seconds=10, backoff_seconds=1),
    _create_invoke_rule("clock_skew", 0.15, key="worker", seconds=-120, max_seconds=120),
)
_PRESETS = {
    "none": (),
    "chaos": CHAOS_RULES,
    "store_outage": (FaultRule(fault="outage", key=r"/manifests/0001\.json$", timing="after"),),
}


def list_rules(config: EmulatorConfig) -> tuple[FaultRule, ...]:
    """Return the scripted rules, which take precedence, and those of the preset."""
    return config.rules + _PRESETS[config.faults]
