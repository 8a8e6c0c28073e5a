"""Kernels that follow keys and indices through JSON text, which may be truncated."""

from scatterfit.data.formats.jsonl.json_syntax import (
    CLOSE_BRACE,
    CLOSE_BRACKET,
    COMMA,
    OPEN_BRACE,
    OPEN_BRACKET,
    skip_colon,
    skip_spaces,
    skip_string,
    skip_value,
)
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.intrinsics import load_byte

_N = ord("n")


@kernel
def is_same_key(address: int, other: int) -> bool:
    """Compare the valid string at `address` with the earlier text at `other`."""
    end = skip_string(address)
    while address < end and load_byte(address) == load_byte(other):
        address += 1
        other += 1
    return address == end


@kernel
def _skip_key(item: int, is_member: bool) -> int:
    return skip_colon(skip_string(item)) if is_member else item


@kernel
def _find_next_item(item: int, is_member: bool) -> int:
    """Return the address after the valid member or element at `item` and its comma, or else 0."""
    start = _skip_key(item, is_member)
    end = skip_value(start) if start > 0 else start
    has_comma = end > 0 and load_byte(skip_spaces(end)) == COMMA
    return skip_spaces(skip_spaces(end) + 1) if has_comma else 0


@kernel
def find_value_at_own_path(start: int, address: int) -> int:
    """Follow in the valid object at `address` the path that leads to it from the record at `start`.

    Return the address of that value, or 0 if it is absent, null or empty. The last element of a
    shorter array stands for the later ones.
    """
    own = address
    while 0 < start < address:
        bracket = load_byte(start)
        if load_byte(own) != bracket or bracket not in (OPEN_BRACE, OPEN_BRACKET):
            return 0
        is_member = bracket == OPEN_BRACE
        item = skip_spaces(start + 1)
        own = skip_spaces(own + 1)
        while 0 < _find_next_item(item, is_member) <= address:
            item = _find_next_item(item, is_member)
            own = own if is_member else max(own, _find_next_item(own, is_member))
        while is_member and own and not is_same_key(own, item):
            own = _find_next_item(own, is_member)
        if not own or load_byte(own) in (CLOSE_BRACE, CLOSE_BRACKET):
            return 0
        start = _skip_key(item, is_member)
        own = _skip_key(own, is_member)
    is_container = load_byte(own) in (OPEN_BRACE, OPEN_BRACKET)
    is_empty = is_container and load_byte(skip_spaces(own + 1)) in (CLOSE_BRACE, CLOSE_BRACKET)
    return 0 if start != address or is_empty or load_byte(own) == _N else own
