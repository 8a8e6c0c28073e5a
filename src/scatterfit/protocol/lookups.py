"""The lookup tables of a run, as its readers get them."""

from scatterfit.core.input_files import FileSource
from scatterfit.preparation.lookups.sources import BroadcastSource
from scatterfit.preparation.lookups.spec import index_table_files
from scatterfit.protocol.inputs import Inputs


def open_broadcast_source(inputs: Inputs, source: FileSource) -> FileSource:
    """Return `source` with the tables that every reader holds as a whole, if there are any."""
    if not (files := index_table_files(inputs.lookups)):
        return source
    return BroadcastSource(source, inputs.train.config, files)
