"""Recognizes the files that Athena, Redshift, Hadoop and NVTabular write next to the data."""

import re

from scatterfit.core.input_files import FileSource, InputFile

_PREFIX_SIZE = 256
_DIRECTORY_MARKER_SUFFIX = "_$folder$"
_MAX_DIRECTORY_MARKER_SIZE = 8
"""Too small for a header and a row."""
_URL_LIST = rb"s3://[^,\t\r\n]*(\r?\n|\Z)"
_CONTENTS_BY_SUFFIX = {
    # Athena's column types are a protocol buffer: the tag of field 1, and later a control byte.
    ".metadata": re.compile(rb"\n.*[\x00-\x08\x0e-\x1f]", re.DOTALL),
    "-manifest.csv": re.compile(_URL_LIST),
    "manifest": re.compile(_URL_LIST + rb'|\s*\{\s*"entries"\s*:\s*\[\s*(\{\s*"url"|\])'),
    ".pbtxt": re.compile(rb"\s*(#.*\n\s*)*\w+\s*[{:]"),
    ".avsc": re.compile(rb'\s*\{.*"type"\s*:\s*"record"', re.DOTALL),
    # Of NVTabular, Spark and BigQuery.
    "schema.json": re.compile(
        rb'\s*(\{\s*("type"\s*:\s*"struct"\s*,\s*)?"(feature|fields)"\s*:\s*)?\[\s*\{\s*'
        rb'"(name|metadata|mode|description)"'
    ),
}


def has_sidecar_name(file: InputFile) -> bool:
    """Return whether `is_sidecar` can be true."""
    return file.name.endswith((_DIRECTORY_MARKER_SUFFIX, *_CONTENTS_BY_SUFFIX))


def is_sidecar(file: InputFile, source: FileSource) -> bool:
    """Return whether both the name and the content are a sidecar's. Data may have such a name."""
    if file.name.endswith(_DIRECTORY_MARKER_SUFFIX):
        return file.size <= _MAX_DIRECTORY_MARKER_SIZE
    return any(
        content.match(bytes(source.read_file(file, 0, min(file.size, _PREFIX_SIZE))))
        for suffix, content in _CONTENTS_BY_SUFFIX.items()
        if file.size and file.name.endswith(suffix)
    )
