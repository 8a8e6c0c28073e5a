"""Rewrites msgspec's validation errors in the terms of a TOML file."""

import re
from difflib import get_close_matches

import msgspec
import msgspec.inspect as types

_MESSAGE = re.compile(r"(.*?)(?: - at `\$\.?([^`]*)`)?", re.DOTALL)
_UNKNOWN_KEY = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_MISSING_KEY = re.compile(r"Object missing required field `(.*)`")


def describe_validation_error(error: msgspec.ValidationError, table_type: type) -> str:
    """Return a message that names the key and, for an unknown key or value, the valid ones."""
    match = _MESSAGE.fullmatch(str(error))
    assert match
    text = match[1]
    path = match[2] or ""
    prefix = f"{path}." if path else ""
    field_type = _find_type(types.type_info(table_type), path)
    if (key := _UNKNOWN_KEY.fullmatch(text)) and isinstance(field_type, types.StructType):
        names = [field.encode_name for field in field_type.fields]
        similar = get_close_matches(key[1], names, n=1)
        advice = (
            f"did you mean `{prefix}{similar[0]}`?"
            if similar
            else f"the valid keys are {', '.join(names)}"
        )
        return f"unknown key `{prefix}{key[1]}`: {advice}"
    if key := _MISSING_KEY.fullmatch(text):
        return f"missing key `{prefix}{key[1]}`"
    if isinstance(field_type, types.LiteralType):
        text += f"; the valid values are {', '.join(map(repr, field_type.values))}"
    text = text.replace(" | null`", "`").replace("`object`", "`table`")
    return f"`{path}`: {text}" if path else text


def _find_type(root: types.Type, path: str) -> types.Type | None:
    """Return the type at a path such as `emulator.rules[0].method`, without `None`."""
    current: types.Type | None = root
    for name in re.findall(r"[^.\[]+", path):
        fields = {field.encode_name: field.type for field in getattr(current, "fields", ())}
        current = fields.get(name) or getattr(current, "item_type", None)
        if isinstance(current, types.UnionType):
            current = current.types[0]
    return current
