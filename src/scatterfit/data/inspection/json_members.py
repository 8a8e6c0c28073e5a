"""Records the keys of nested JSON objects, which tell a renamed key from a rare one."""

import math
from collections.abc import Sequence

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.features.columns import get_features
from scatterfit.data.files.content import HEAD_SIZE, open_content, read_head
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.inspection.sampling import DESCRIBED_FILE_COUNT
from scatterfit.data.json_paths import list_paths
from scatterfit.data.schema import fold_name, list_source_names
from scatterfit.data.text.json_keys import iterate_records

MAX_KEY_COUNT = 256
"""An object with more keys is a map, in which a new key means nothing."""


def list_json_keys(
    files: Sequence[InputFile], source: FileSource, config: DataConfig
) -> dict[str, tuple[str, ...]]:
    """Return `FeatureSpec.json_keys`, from the heads of some of `files`."""
    columns = {name.partition(".")[0] for name in list_source_names(config, False) if "." in name}
    columns = {c for c in columns if f"{fold_name(c)}.JSON" in get_features(config).object_paths}
    if not columns:
        return {}
    files = files[:: math.ceil(len(files) / DESCRIBED_FILE_COUNT)]
    heads = map_ahead(
        lambda file: open_content(read_head(file, source)).read_head(HEAD_SIZE), files
    )
    column_keys = {column: set[str]() for column in sorted(columns)}
    for record in (row for head in heads for row in iterate_records(head.decode(errors="replace"))):
        for column in columns:
            column_keys[column].update(list_paths(record.get(column)))
    return {
        column: tuple(sorted(keys))
        for column, keys in column_keys.items()
        if 0 < len(keys) <= MAX_KEY_COUNT and all(map(str.isprintable, keys))
    }
