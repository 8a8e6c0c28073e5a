"""The tables of `data.lookups`: loading, the as-of search, and their distribution to workers."""
