"""The columns that a text file has, before it is known which of them a job reads."""

from itertools import islice

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import list_key_names, resolve_input_names
from scatterfit.data.formats.delimited.headers import select_header, split_first_row
from scatterfit.data.formats.jsonl.json_keys import FIRST_ROW_COUNT, iterate_records
from scatterfit.data.schema import list_job_inputs


def list_json_names(head: bytes) -> list[str]:
    """Return the top-level keys of the first records of `head`."""
    rows = islice(iterate_records(head.decode(errors="replace")), FIRST_ROW_COUNT)
    return list(dict.fromkeys(key for row in rows for key in row))


def list_header_names(
    head: bytes, start: int, config: DataConfig, is_prediction: bool
) -> list[str]:
    """Return the names in the row at `start`, or `config.column_names` if that is no header."""
    names = list_job_inputs(config, not is_prediction)
    names += resolve_input_names(config, list_key_names(config, config.lookups))
    candidates = split_first_row(head, start, config, is_prediction)
    header, matched_count = select_header(candidates, names)
    return header.names if matched_count else list(config.column_names)
