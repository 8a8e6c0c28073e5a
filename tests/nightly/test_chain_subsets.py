"""The search for the files whose counts have a given sum."""

from random import Random

import pytest

from scatterfit.core.row_counts import CHECKSUM_MODULUS, RowCount, sum_counts
from scatterfit.nightly.chain_subsets import SubsetIndex


@pytest.mark.parametrize(
    ("key_count", "subset_size"), [(1, 1), (5, 0), (11, 4), (32, 15), (50, 6), (200, 4), (4000, 2)]
)
def test_subset_and_its_complement_are_found(key_count, subset_size):
    random = Random(key_count)
    counts = {
        3 * key: RowCount(random.randint(1, 9), random.randrange(CHECKSUM_MODULUS))
        for key in range(key_count)
    }
    index = SubsetIndex(counts)
    subset = set(random.sample(sorted(counts), subset_size))
    consecutive = set(sorted(counts)[key_count // 3 : key_count // 2])
    for expected in (subset, counts.keys() - subset, consecutive, counts.keys() - consecutive):
        total = sum_counts(counts[key] for key in expected)
        assert set(map(frozenset, index.find_subsets(total))) == {frozenset(expected)}
        assert not index.find_subsets(total._replace(value_checksum=1))


def test_row_count_alone_identifies_only_all_keys():
    index = SubsetIndex({0: RowCount(3), 1: RowCount(4)})
    assert [index.find_subsets(RowCount(count)) for count in (3, 7)] == [[], [{0, 1}]]
