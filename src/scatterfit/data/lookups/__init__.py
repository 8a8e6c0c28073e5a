"""How the reader gives rows the columns of `data.lookups`."""
