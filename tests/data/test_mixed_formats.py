"""The rounds of a large input have similar row counts, whatever a row's stored size."""

import asyncio
from fractions import Fraction
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.service.submission.inputs import inspect_inputs
from tests.data.expressions.test_format_independence import create_job, write_json_lines

UNEVEN_ROUNDS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rounds divide the stored bytes"
)


@pytest.mark.parametrize(
    "write_last_day", [pq.write_table, pytest.param(write_json_lines, marks=UNEVEN_ROUNDS)]
)
def test_halves_of_a_streamed_input_have_similar_row_counts(write_last_day):
    table = pa.table({"label": [0, 1] * 500, "id": range(1000), "request": ["x" * 500] * 1000})
    Path("logs").mkdir()
    for day in range(1, 8):
        pq.write_table(table, f"logs/day_{day}")
    write_last_day(table, Path("logs/day_8"))
    dataset = asyncio.run(inspect_inputs(create_job("logs", []), None)).train
    reader = RowReader(replace(dataset, is_resident=False, is_exact=False), 1, LocalStorage())
    batches = reader.read_rows((Fraction(0), Fraction(1, 2)))
    assert sum(batch.row_count for batch in batches) == pytest.approx(4000, rel=0.25)
