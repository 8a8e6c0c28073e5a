import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.responses import decode_response, encode_response, list_slice_digests

DIGEST = "ab" * 16


@given(st.binary(), st.binary(), st.binary(), st.booleans())
def test_a_response_is_restored_whether_or_not_it_repeats_its_request(
    start, request_bytes, end, repeats
):
    response = start + request_bytes * repeats + end
    section = encode_response(DIGEST.encode(), response, request_bytes)
    assert decode_response(section, request_bytes) == response
    assert list_slice_digests([section]) == (DIGEST,)


def test_an_omitted_request_takes_no_bytes_and_no_other_can_replace_it():
    request = bytes(range(250)) * 4
    section = encode_response(b"", b"sizes" + request + b"rows", request)
    assert len(section) < 100
    for other in (b"", request[::-1]):
        with pytest.raises(CorruptObjectError, match="does not match the request"):
            decode_response(section, other)
