"""With `data.column_names`, a file to score may still have a header of its own."""

import pytest

from scatterfit.config.data import DataConfig
from tests.data.expressions.test_expression_sources import read_hashes

NAMES = ("label", "ad", "site", "c", "d", "e")


@pytest.mark.parametrize("extra_count", [3, 4, 9])
def test_header_with_all_features_and_mostly_other_names_is_no_row(tmp_path, extra_count):
    config = DataConfig(train=(), categorical=("ad", "site"), column_names=NAMES)
    extras = ",".join(f"x{index}" for index in range(extra_count))
    (tmp_path / "rows").write_text(f"{extras},site,ad\n{extras},s1,a1\n")
    expected = read_hashes({"ad": ["a1"], "site": ["s1"]}, config)
    assert read_hashes(tmp_path / "rows", config) == expected


def test_value_that_equals_the_name_of_the_only_feature_is_no_header(tmp_path):
    config = DataConfig(train=(), categorical=("ad",), column_names=NAMES)
    (tmp_path / "rows").write_text("1,a1,s1,ad,0,0\n")
    assert read_hashes(tmp_path / "rows", config) == read_hashes({"ad": ["a1"]}, config)
