"""Sums of heavily weighted rows, which exceed 64 bits."""

import msgspec
import pytest

from scatterfit.core.statistics import HeadSums, Statistics
from scatterfit.protocol.coverage import create_coverage
from scatterfit.protocol.sections import Payloads, PayloadSizes, decode_object, encode_object
from tests.protocol.test_formats import IDENTITY


@pytest.mark.parametrize("total", [2**64 - 1, 2**64, 2**86 + 1, -(2**63) - 1])
def test_statistics_of_any_size_are_stored_exactly(total):
    count = 2**40
    statistics = Statistics(
        count, count, total, count, total, 0, total, total, count, 1e30 / 3, 4096
    )
    payloads = Payloads([b"abc"])
    coverage = create_coverage(4095, payloads.digest, statistics)
    parts = encode_object(IDENTITY, coverage, PayloadSizes(*[2**33] * 3), payloads, [2])
    (section,) = decode_object(b"".join(parts), IDENTITY, [2])
    assert (section.header.coverage, section.payload) == (coverage, b"abc")
    assert msgspec.json.decode(msgspec.json.encode(statistics), type=Statistics) == statistics


def test_four_heads_fit_with_the_longest_run_id():
    count = 2**37
    heads = (HeadSums(2**63, 2**62, 2**61),) * 4
    totals = Statistics(count, count, 2**70, count, 2**70, 0, 2**70, 2**70, count, 0, 4096, heads)
    identity = msgspec.structs.replace(
        IDENTITY, run_id="n" * 40 + "-20260101-000000-abcdef", parent_digest="0" * 32
    )
    payloads = Payloads([b"abc"])
    coverage = create_coverage(4095, payloads.digest, totals)
    parts = encode_object(identity, coverage, PayloadSizes(*[2**31] * 4), payloads, [2**17])
    (section,) = decode_object(b"".join(parts), identity, [2**17])
    assert section.header.coverage.statistics.heads[3].loss == 2**61
    assert section.header.coverage == coverage
