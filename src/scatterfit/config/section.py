"""The base class and the value types of all settings tables."""

from typing import Annotated, Any, TypeVar

import msgspec

PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=1e12)]
Seed = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class ConfigSection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable TOML table in which an unknown key is an error."""


Section = TypeVar("Section", bound=ConfigSection)


def extend_section(section: ConfigSection, subclass: type[Section], **changes: Any) -> Section:
    """Return `section` as a `subclass`, whose stricter fields `changes` must fill in."""
    return subclass(**msgspec.structs.asdict(section) | changes)
