"""Rows in the gap of one JSON key that the filter drops because of another key."""

import pytest

from scatterfit.errors import InvalidInputError
from tests.data.formats.jsonl.test_json_key_gaps import count_rows


@pytest.mark.parametrize(
    "condition",
    [
        "bot IS NOT TRUE AND country = 'US'",
        "NOT coalesce(bot, false) AND country = 'US'",
        "NOT (bot IS TRUE OR country IS DISTINCT FROM 'US')",
        "CASE WHEN bot THEN false ELSE country = 'US' END",
    ],
)
def test_only_the_key_that_drops_a_row_is_refused(condition):
    first = [{"bot": False, "country": "US"}] * 300
    later = [{"country": "US"}, {"country": "DE"}, {}] * 400
    assert count_rows(first, later, filter=condition) == 700
    with pytest.raises(InvalidInputError, match="key 'country'"):
        count_rows(first, [{}] * 1200, filter=condition)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the null test is not recognized")
@pytest.mark.parametrize("operand", ["nullif(code, '')", "try_cast(code AS INTEGER)"])
def test_indirect_null_test_handles_the_absence(operand):
    assert count_rows([{"code": "7"}] * 300, [{}] * 1200, filter=f"{operand} IS NOT NULL") == 300


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only dropped rows count")
def test_renamed_key_is_refused_if_its_default_keeps_the_rows():
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        count_rows(
            [{"bot": False}] * 300, [{"is_bot": True}] * 1200, filter="NOT coalesce(bot, false)"
        )
