"""Recognizes the data files of an Iceberg table whose `metadata/` may not be listed."""

from collections.abc import Sequence

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.parquet.footer import read_footer, translate_parquet_errors
from scatterfit.data.sampling.sampler import select_evenly
from scatterfit.data.sources.reading import FileReader, map_ahead
from scatterfit.data.sources.table_formats import ICEBERG, create_unlisted_error
from scatterfit.errors import InvalidInputError

MAX_FOOTER_COUNT = 64

_NUMBERED_MODELS = (b"protobuf", b"thrift")
"""These object models of parquet-java store the numbers of a message's fields as field ids."""


def check_iceberg_footers(directory: str, files: Sequence[InputFile], source: FileSource) -> None:
    """Raise `InvalidInputError` if a sampled footer of `files` declares a table's schema."""
    sample = [files[index] for index in select_evenly(len(files), MAX_FOOTER_COUNT)]
    results = map_ahead(lambda file: _has_table_schema(FileReader(file, source)), sample)
    for file, has_table_schema in zip(sample, results, strict=True):
        if has_table_schema:
            raise create_unlisted_error(file.name, ICEBERG, directory)


def _has_table_schema(reader: FileReader) -> bool:
    """The Iceberg specification requires a field id on each column of a written file."""
    try:
        with translate_parquet_errors(reader.file.name):
            footer = read_footer(reader)
    except InvalidInputError:  # Reading the rows reports it, if the job selects this file.
        return False
    properties = footer.metadata.metadata or {}
    has_field_ids = all(b"PARQUET:field_id" in (field.metadata or ()) for field in footer.schema)
    is_message = properties.get(b"writer.model.name") in _NUMBERED_MODELS
    return bool(footer.schema) and has_field_ids and not is_message
