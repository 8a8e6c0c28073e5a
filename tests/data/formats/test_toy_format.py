"""A new input format is one module, here this one, and one entry in `FORMATS`."""

import re
import sys

import pyarrow as pa
import pytest

import scatterfit
from scatterfit.data.formats import interface
from scatterfit.data.formats.tables import TableConverter
from tests.data import writers as formats


class ArrowFileCursor:
    """Reads a whole Arrow IPC file, and maps offsets linearly to its rows."""

    def __init__(self, content, request, start, end):
        self._size = content.reader.file.size
        self._table = pa.ipc.open_file(content.read_head(self._size)).read_all()
        self._converter = TableConverter(
            self._table.column_names,
            content.name,
            request.config,
            request.columns,
            has_label=not request.is_prediction,
        )

    def prefetch_until(self, end):
        """The file is in memory already."""

    def read_rows(self, start, end):
        first, last = (offset * len(self._table) // self._size for offset in (start, end))
        return self._converter.convert_batches(self._table[first:last].to_batches(), first, 0)

    def describe_layout(self):
        row_size = self._size / len(self._table)
        return interface.Layout(format="arrow", row_size=row_size, unit_size=self._size)


open_cursor = ArrowFileCursor


@pytest.mark.parametrize("small_input_size", [0, 10**8])
def test_a_new_format_is_planned_trained_and_scored(tmp_path, monkeypatch, small_input_size):
    monkeypatch.setitem(sys.modules, "toy_format", sys.modules[__name__])
    monkeypatch.setattr(
        interface, "FORMATS", {"toy_format": re.compile(b"ARROW1")} | interface.FORMATS
    )
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size)
    table = formats.create_table(formats.generate_rows(500))
    path = tmp_path / "logs.arrow"
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table)
    data = {"train": str(path), "label": "clicked", "categorical": ["ad_id", "site"]}
    job = {"data": data, "model": {"parameter_count": 8000}, "training": {"shard_count": 3}}
    assert scatterfit.plan(job).row_count == pytest.approx(500, rel=0.05)
    assert scatterfit.train_reference(job, tmp_path / "model").row_count == 500
    model = scatterfit.load_model(tmp_path / "model")
    assert model.predict(path).tolist() == model.predict(table).tolist()
