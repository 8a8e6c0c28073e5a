from unittest.mock import Mock

from scatterfit.data.formats.text import cursor as text
from scatterfit.data.order.plan import split_range
from scatterfit.data.reader import RangeReader, list_whole_ranges
from tests.data.sampling.test_sample_coverage import inspect_contents


def test_blocks_of_a_file_detect_its_schema_once(monkeypatch):
    content = b'{"clicked":0,"ad":1}\n{"clicked":1,"ad":2}\n' * 60_000
    dataset, _, _, sampler = inspect_contents({"part": content})
    monkeypatch.setattr(text, "read_schema", Mock(wraps=text.read_schema))
    reader = RangeReader(dataset.files, dataset.request, sampler.source)
    blocks = split_range(list_whole_ranges(dataset.files)[0], 10)
    assert sum(batch.row_count for block in blocks for batch in reader.read_range(block)) == 120_000
    assert text.read_schema.call_count == 1
