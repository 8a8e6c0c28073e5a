"""A file of 0 bytes among the files of a large input."""

from msgspec.structs import replace

from tests.data.sampling.test_sample_coverage import (
    CONFIG,
    SAMPLING,
    encode_csv,
    generate_table,
    inspect_contents,
)


def test_empty_file_may_lie_between_the_files_that_a_filter_excludes(monkeypatch):
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", 0)
    parts = [encode_csv(generate_table(5000, day=[day] * 5000)) for day in range(10)]
    parts.insert(3, b"")
    contents = {f"part-{index}": part for index, part in enumerate(parts)}
    order = inspect_contents(contents, replace(CONFIG, filter="day >= 8")).dataset.order
    assert sum(file_range.size for file_range, _, _ in order.ranges) == sum(map(len, parts))
