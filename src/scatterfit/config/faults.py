"""The entries of `emulator.rules`."""

import re
from typing import Annotated, Literal

import msgspec

from scatterfit.config.section import ConfigSection

Method = Literal["PUT", "GET", "LIST", "DELETE", "ANY", "INVOKE"]
_Count = Annotated[int, msgspec.Meta(ge=0)]
_Seconds = Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)]
_STORE: tuple[Method, ...] = ("PUT", "GET", "LIST", "DELETE", "ANY")

FAULT_METHODS: dict[str, tuple[Method, ...]] = {
    "kill": (*_STORE, "INVOKE"),
    "pause": _STORE,
    "cut_off": _STORE,
    "conflict": ("PUT",),
    "internal_error": _STORE,
    "reset": _STORE,
    "late_write": ("PUT",),
    "delayed_visibility": ("PUT",),
    "not_found": ("GET",),
    "corrupt_object": ("PUT", "GET"),
    "deleted_object": ("PUT", "GET"),
    "corrupt_upload": ("PUT", "ANY"),
    "truncated_body": ("GET",),
    "corrupt_body": ("GET",),
    "changed_object": ("GET",),
    "slow_down": _STORE,
    "outage": _STORE,
    "full_disk": ("PUT",),
    "store_restart": _STORE,
    "duplicate": ("INVOKE",),
    "drop": ("INVOKE",),
    "throttle": ("INVOKE",),
    "clock_skew": ("INVOKE",),
}
"""The requests on which each fault can be injected. The first is the default."""


class FaultRule(ConfigSection, frozen=True, kw_only=True, omit_defaults=True):
    """Injects `fault` into matching requests. Patterns are regular expressions for `re.search`.

    Each run has its own counts, which all server processes share.
    """

    fault: str
    """The kind, such as `kill` or `pause`. docs/guides/emulator.md lists them."""
    method: Method | None = None
    """GET excludes HEAD, and ANY is every store request."""
    key: str = ""
    """The pattern of the key or listed prefix. INVOKE has `worker-0003` or `service`."""
    timing: Literal["before", "after", "random"] = "before"
    """Whether the fault precedes or follows the execution of the request."""
    after: str | None = None
    """The rule is inactive until a key with this pattern has been written."""
    until: str | None = None
    """The fault ends when a key with this pattern has been written."""
    seconds: _Seconds | None = None
    """The longest duration of the fault, the delay of a kill on INVOKE, or the clock offset."""
    max_seconds: _Seconds | None = None
    """If set, the value is drawn uniformly between `seconds` and this."""
    skip_count: _Count = 0
    """The number of matching requests that pass before the first fault."""
    count: _Count = 1
    """The number of faults. 0 is unlimited."""
    per: str | None = None
    """`count` starts again whenever a key with this pattern has been written."""
    probability: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    """The probability that a request counts as matching."""
    backoff_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 0.0
    """The mean inactive time after the first fault. It doubles with each further one."""

    def __post_init__(self) -> None:
        if self.fault not in FAULT_METHODS:
            raise ValueError(f"fault={self.fault!r} is not one of {', '.join(FAULT_METHODS)}")
        if self.get_method() not in FAULT_METHODS[self.fault]:
            raise ValueError(f"fault={self.fault!r} does not apply to method={self.method!r}")
        write_patterns = [text for text in (self.after, self.until, self.per) if text is not None]
        if write_patterns and self.get_method() == "INVOKE":
            raise ValueError("after, until and per do not apply to method='INVOKE'")
        if self.seconds is None and (self.max_seconds is not None or self.fault == "clock_skew"):
            raise ValueError("max_seconds and fault='clock_skew' require seconds")
        if min(self.seconds or 0, self.max_seconds or 0) < 0 and self.fault != "clock_skew":
            raise ValueError(f"seconds must not be negative for fault={self.fault!r}")
        for pattern in (self.key, *write_patterns):
            try:
                re.compile(pattern)
            except re.error as error:
                raise ValueError(f"{pattern!r} is not a regular expression: {error}") from None

    def get_method(self) -> Method:
        return self.method or FAULT_METHODS[self.fault][0]
