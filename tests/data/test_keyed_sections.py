from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.data.keyed_exchange import pack_section, unpack_section


@settings(derandomize=True)
@given(st.lists(st.binary(max_size=40)))
def test_a_section_keeps_its_parts(parts):
    assert list(map(bytes, unpack_section(pack_section(parts)))) == parts
