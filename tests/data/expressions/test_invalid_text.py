"""A byte that is no UTF-8 makes only its row malformed, also in the input of an expression."""

from pathlib import Path

import pytest

import scatterfit
from scatterfit.errors import InvalidInputError

LINES = {
    "csv": (b"label,ad,query\n", b"%d,%d,%s\n"),
    "jsonl": (b"", b'{"label": %d, "ad": %d, "query": "%s"}\n'),
}


@pytest.mark.parametrize("suffix", LINES)
@pytest.mark.parametrize(
    ("expression", "value"),
    [
        ("lower(query)", b"A"),
        ("query::INT", b"7"),
        ("query = 'yes'", b"yes"),
        ("query >= '2026-01-01'", b"2026-01-02"),
        ("greatest(query, '1')", b"7"),
    ],
)
def test_row_is_named_or_skipped(suffix, expression, value):
    header, line = LINES[suffix]
    lines = [line % (i % 2, i % 7, b"caf\xe9" if i == 200 else value) for i in range(300)]
    Path(f"logs.{suffix}").write_bytes(header + b"".join(lines))
    data = {"train": f"logs.{suffix}", "categorical": ["ad", "term"]}
    data["derived"] = {"term": expression}
    with pytest.raises(InvalidInputError, match=rf"line {201 + bool(header)}: .*UTF-8"):
        scatterfit.train_reference({"data": data})
    result = scatterfit.train_reference({"data": data | {"max_skipped_row_count": 1}})
    assert (result.row_count, result.skipped_row_count) == (299, 1)


@pytest.mark.parametrize(
    ("expression", "template"),
    [
        ("query['text']", b'{"text": "%s"}'),
        ("query['id'] + 1", b'{"id": 1, "text": "%s"}'),
        ("query[2].text", b'[{"text": "a"}, {"text": "%s"}]'),
        ("query->>'text'", b'{"text": "%s"}'),
        ("query->>'$[0].text'", b'[{"text": "%s"}]'),
        ("lower(query[2])", b'["a", "%s"]'),
        ("query[1][2]", b'[["a", "%s"]]'),
    ],
)
def test_row_with_an_object_or_a_list_is_named_or_skipped(expression, template):
    values = (template % (b"caf\xe9" if index == 200 else b"A") for index in range(300))
    line = b'{"label": %d, "ad": 1, "query": %s}\n'
    Path("logs").write_bytes(b"".join(line % (i % 2, value) for i, value in enumerate(values)))
    data = {"train": "logs", "categorical": ["ad", "term"], "derived": {"term": expression}}
    with pytest.raises(InvalidInputError, match=r"line 201: .*UTF-8"):
        scatterfit.train_reference({"data": data})
    result = scatterfit.train_reference({"data": data | {"max_skipped_row_count": 1}})
    assert (result.row_count, result.skipped_row_count) == (299, 1)
