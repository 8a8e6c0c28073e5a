import numpy as np
import pytest

from scatterfit.core.memory import read_resident_size
from scatterfit.kernels.pages import MOVED_BLOCK_SIZE
from scatterfit.models.interface.composite import join_payloads, join_table_payloads


@pytest.mark.parametrize("size", [0, 5, MOVED_BLOCK_SIZE, 2 * MOVED_BLOCK_SIZE + 3])
def test_joining_a_table_gives_the_same_bytes_and_spares_its_neighbors(size):
    data = np.random.default_rng(0).integers(1, 256, size + 20, np.uint8)
    neighbors = [data[:7].data, data[7 + size :].data]
    payloads = [data[7 : 7 + size].data, *neighbors]
    expected = bytes(join_payloads(payloads))
    assert bytes(join_table_payloads(payloads)) == expected
    assert b"".join(neighbors) == expected[-20:]


def test_a_read_only_table_is_copied():
    table = b"\x01" * MOVED_BLOCK_SIZE
    assert bytes(join_table_payloads([table, b"ab"])) == bytes(join_payloads([table, b"ab"]))
    assert table.count(1) == MOVED_BLOCK_SIZE


def test_a_joined_table_takes_its_memory_once():
    table = np.ones(12 * MOVED_BLOCK_SIZE, np.uint8)
    start_size = read_resident_size()
    joined = join_table_payloads([table.data, b"ab"])
    assert read_resident_size() - start_size < len(joined) / 4
