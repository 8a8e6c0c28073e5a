"""Finds the current metadata file of an Iceberg table that is named by its directory.

A writer stores that file before its catalog accepts or rejects the commit, so the newest one need
not be current.
"""

import re

from scatterfit.data.sources.patterns import get_natural_sort_key
from scatterfit.data.sources.snapshots import FileSystem, read_whole_file
from scatterfit.data.sources.table_formats import ICEBERG_METADATA_NAME
from scatterfit.errors import InvalidInputError

_HINT_NAME = "version-hint.text"
_METADATA_SUFFIX = re.compile(r"(\.gz)?\.metadata\.json(\.gz)?\Z")


def find_hinted_metadata(root: str, file_system: FileSystem) -> str:
    """Return the metadata file of the version hint. Raises `InvalidInputError` without one."""
    directory = f"{root}metadata/"
    listing = file_system.list_directory(directory)
    names = {
        _METADATA_SUFFIX.sub("", key): name
        for name in listing
        if re.fullmatch(ICEBERG_METADATA_NAME, key := name.removeprefix(directory))
    }
    version = ""
    if (hint_name := directory + _HINT_NAME) in listing:
        file = listing[hint_name] or file_system.describe_file(hint_name)
        text = read_whole_file(file, file_system).decode(errors="replace")
        version = _METADATA_SUFFIX.sub("", text.strip())
    if re.fullmatch("[0-9]{1,18}", version):
        # Hadoop's catalog commits by a rename to this name, and writes the hint afterwards.
        number = int(version)
        while f"v{number + 1}" in names:
            number += 1
        version = f"v{number}"
    if version in names:
        return names[version]
    newest_name = max(names.values(), key=get_natural_sort_key, default="unknown")
    raise InvalidInputError(
        f"{root}: only the catalog knows the current version of this Iceberg table, which has no "
        f"valid {_HINT_NAME}; use iceberg://CATALOG/NAMESPACE.TABLE or the table's "
        f"metadata_location as the input. The newest metadata file is {newest_name}"
    )
