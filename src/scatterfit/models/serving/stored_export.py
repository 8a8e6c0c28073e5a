"""Reads an export from any `FileSource` into memory, so that it needs no local disk."""

from collections.abc import Sequence

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.models.serving.export import (
    ModelDescription,
    TrainedModel,
    check_parameters,
    decode_description,
    translate_load_errors,
    verify_description,
)
from scatterfit.models.serving.table_shards import view_table
from scatterfit.models.serving.tensor_files import download_ranges, read_header, read_tensors


def read_description(file: InputFile, source: FileSource) -> ModelDescription:
    """Return the description in the tensor file, without reading or verifying its tensors."""
    with translate_load_errors(file.name, file.name):
        return decode_description(read_header(file, source).description_text)


def load_stored_export(files: Sequence[InputFile], source: FileSource) -> TrainedModel:
    """Like `load_model` with `trust_code`. `files` are the tensor file and then its shards.

    Without those shards, the model has no table, and predicts only through a `StreamedTable`.
    """
    file, *shard_files = files
    with translate_load_errors(file.name, file.name):
        text, tensors = read_tensors(file, source)
        description = verify_description(text, tensors)
        contents = download_ranges([(shard, range(shard.size)) for shard in shard_files], source)
        table = view_table(description.table_shards, contents) if contents else None
        model = TrainedModel(description, tensors, table)
        check_parameters(model)
    return model
