"""Finds the runs of kernel version 6 to whose rows this release may give other values."""

import re
from pathlib import PurePosixPath

import msgspec

from scatterfit.config.features import FeatureSpec
from scatterfit.data.dataset import Dataset
from scatterfit.data.schema import fold_name, list_source_names, parse_partitions
from scatterfit.preparation.join.spec import KeyInput
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.replay import Replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec

EARLIER_READER_KERNEL_VERSION = 6

_STRING_TYPE = re.compile("VARCHAR|BLOB|string|verbatim")
_FLOAT_TYPE = re.compile("DOUBLE|FLOAT|DECIMAL|float")
_NESTED_TYPE = re.compile(r"\[|STRUCT|MAP")


def has_changed_reader(spec: RunSpec) -> bool:
    """Return whether the run's release may have read other values. Only its spec is examined."""
    if spec.kernel_version != EARLIER_READER_KERNEL_VERSION:
        return False
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    streams = inputs.join.list_inputs() if inputs.join else []
    sources: list[Dataset | KeyInput] = [*inputs.list_datasets(), *streams]
    return any(map(_has_changed_reader, sources))


async def may_mix_readings(run: Run, replay: Replay | None) -> bool:
    """Return whether workers may add rounds with other values. A replay verifies its digests."""
    if (replay is not None and replay.follows_success) or not has_changed_reader(run.spec):
        return False
    original = Run(run.client, run.spec, run.spec_digest)
    await original.find_latest_commit()
    return not original.is_finished()


def _has_changed_reader(source: Dataset | KeyInput) -> bool:
    config = source.config
    if config.row_id and config.holdout_fraction:  # Padded ids and exponents have a new hash.
        return True
    suffixes = {PurePosixPath(file.name.partition("#/")[0]).suffix for file in source.files}
    # The layout is that of one file, and files with other suffixes may have any format.
    formats = {source.layout.format} if len(suffixes) == 1 else {"csv", "jsonl", "parquet"}
    names = set(map(fold_name, list_source_names(config, has_label=True)))
    keys = (fold_name(key) for file in source.files for key in parse_partitions(file.name))
    if "jsonl" in formats and not names.isdisjoint(keys):
        return True
    has_deep_names = any(name.count(".") > 1 for name in names)
    if "jsonl" in formats and has_deep_names:  # A key with dots was no parent.
        return True
    if (features := config.features) is None:
        return False
    has_maps = any("MAP" in path.split(".") for path in features.object_paths)
    if has_maps and has_deep_names:
        return True
    return any(_has_changed_expression_input(features, name) for name in formats)


def _has_changed_expression_input(features: FeatureSpec, file_format: str) -> bool:
    """These are floats parsed from text, strings of delimited text, and nested Parquet strings."""
    types = list(features.column_types.items())
    for inputs in features.expression_types.values():
        types += [(name, input_type.name) for name, input_type in inputs.items()]
    for name, type_name in types:
        is_float, is_string = _FLOAT_TYPE.search(type_name), _STRING_TYPE.search(type_name)
        if file_format == "parquet":
            is_parsed = not _FLOAT_TYPE.search(features.column_types.get(name, ""))
            if (is_float and is_parsed) or (is_string and _NESTED_TYPE.search(type_name)):
                return True
        elif is_float or (is_string and file_format != "jsonl"):
            return True
    return False
