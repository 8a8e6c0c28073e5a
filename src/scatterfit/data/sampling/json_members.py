"""Records the keys of nested JSON objects, which tell a renamed key from a rare one."""

from itertools import chain

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.jsonl.json_keys import iterate_records
from scatterfit.data.json_paths import list_paths
from scatterfit.data.sampling.sampler import (
    DESCRIBED_FILE_COUNT,
    SAMPLE_COUNT,
    Sampler,
    select_evenly,
)
from scatterfit.data.schema import fold_name, list_source_names
from scatterfit.data.sources.content import HEAD_SIZE, PlainContent, open_content, read_head
from scatterfit.data.sources.reading import map_ahead

MAX_KEY_COUNT = 256
"""An object with more keys is a map, in which a new key means nothing."""
PART_SIZE = 64 << 10


def list_json_keys(sampler: Sampler, config: DataConfig) -> dict[str, tuple[str, ...]]:
    """Return `FeatureSpec.json_keys`, from spaced parts of spaced files."""
    columns = {name.partition(".")[0] for name in list_source_names(config, False) if "." in name}
    columns = {c for c in columns if f"{fold_name(c)}.JSON" in get_features(config).object_paths}
    if not columns:
        return {}
    files = [sampler.files[i] for i in select_evenly(len(sampler.files), DESCRIBED_FILE_COUNT)]
    parts = chain.from_iterable(
        map_ahead(lambda file: _read_parts(sampler, file, SAMPLE_COUNT // len(files)), files)
    )
    column_keys = {column: set[str]() for column in sorted(columns)}
    for record in (row for part in parts for row in iterate_records(part.decode(errors="replace"))):
        for column in columns:
            column_keys[column].update(list_paths(record.get(column)))
    return {
        column: tuple(sorted(keys))
        for column, keys in column_keys.items()
        if 0 < len(keys) <= MAX_KEY_COUNT and all(map(str.isprintable, keys))
    }


def _read_parts(sampler: Sampler, file: InputFile, part_count: int) -> list[bytes]:
    """Return the head of `file` and later lines. A large compressed input gives only heads."""
    content = open_content(read_head(file, sampler.source))
    head = content.read_head(HEAD_SIZE)
    parts = []
    if isinstance(content, PlainContent):
        ends = range(file.size, HEAD_SIZE, -max(PART_SIZE, file.size // part_count))
        read_range = content.reader.read_range
        parts = list(map_ahead(lambda end: bytes(read_range(end - PART_SIZE, end)), ends))
    elif sampler.is_exact:
        parts = [
            bytes(block.data[max(0, end - PART_SIZE) : end])
            for block in content.iterate_blocks()
            for end in range(len(block.data), 0, -HEAD_SIZE)
        ]
    return [head, *(part.partition(b"\n")[2] for part in parts)]
