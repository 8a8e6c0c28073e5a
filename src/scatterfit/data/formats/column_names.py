"""Lists the columns that a file stores, including those that a job does not read."""

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.interface import FORMATS
from scatterfit.data.formats.jsonl.json_keys import iterate_records
from scatterfit.data.formats.text.detection import read_schema
from scatterfit.data.sources.content import FIRST_READ_SIZE, open_content, read_head
from scatterfit.data.sources.reading import FileReader


def list_scalar_columns(file: InputFile, config: DataConfig, source: FileSource) -> list[str]:
    """Return the top-level columns with one value per row. For JSON, those of the first record."""
    content = open_content(read_head(file, source))
    head = content.read_head(FIRST_READ_SIZE)
    if FORMATS["scatterfit.data.formats.parquet.cursor"].match(head):
        from scatterfit.data.formats.parquet.footer import read_footer, translate_parquet_errors

        with translate_parquet_errors(file.name):
            fields = read_footer(FileReader(file, source)).schema
        return [field.name for field in fields if not field.type.num_fields]
    schema = read_schema(content, config, is_prediction=False)
    if schema.format != "jsonl":
        return list(schema.column_names)
    record = next(iterate_records(head.decode(errors="replace")), {})
    return [key for key, value in record.items() if not isinstance(value, dict | list)]
