import pytest

from docs.generator import FORMATTERS_BY_PATH


@pytest.mark.parametrize("path", FORMATTERS_BY_PATH, ids=lambda path: path.name)
def test_generated_page_is_current(path):
    assert path.read_text() == FORMATTERS_BY_PATH[path](), "run: python -m docs.generator"
