"""Compilation of the lookups' kernels, with the types of their real arguments."""

import pyarrow as pa

from scatterfit.data.lookups.keys import MAX_TIME, compute_keys
from scatterfit.preparation.lookups.requests import RequestCollector, select_versions
from scatterfit.preparation.lookups.table import LookupTable, sort_versions


def compile_lookup_kernels() -> None:
    keys = compute_keys([pa.array([1])], MAX_TIME)
    table = LookupTable("", sort_versions(keys), {}, "parquet", None)
    table.search_keys(keys)
    collector = RequestCollector()
    collector.add_keys(keys, 0)
    select_versions(table.versions, collector.finish_requests())
