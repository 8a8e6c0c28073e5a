# Decoding Parquet pages

## Problem

Reading Parquet took 1.3 to 1.5 µs of CPU per row of 39 fields, three times as much as training. pyarrow expands each
numeric dictionary, so every row's number was converted and binned. For strings it either expands the dictionary or
builds a hash table of it, and every batch hashed the entries again. Columns with many distinct strings were decoded
1,024 rows at a time to bound memory.

All figures are measured CPU times on a Zen 5 machine with a load of 20 to 35 on 32 cores, and vary by about 20%.
Unless stated, the files have 400,000 generated Criteo-like rows in one Snappy row group, and are in memory.

## Options

Four alternating runs, from bytes to hashed rows:

| Option | µs per row | Code |
| --- | --- | --- |
| pyarrow's batches, hashed value by value | 1.52 to 1.66 | None |
| Polars, then Arrow, hashed value by value | 1.20 to 1.45 (0.28 to 0.36 to decode) | A large dependency, and a whole row group in memory |
| Pages to dictionary arrays in Numba | 0.60 to 0.76 | About 600 lines |

Decoding alone took 0.72 to 0.86 with pyarrow, 0.86 to 0.89 with its `read_dictionary`, and 1.6 to 1.9 with DuckDB.
The page decoder saves about 0.6 µs against the best library, or $0.03 on 1.68 billion rows (projected, at list prices).

The decoder returns ordinary Arrow dictionary arrays, in which null is an entry, and `RowHasher` hashes each dictionary
once. A kernel that wrote hashes directly would have needed a second copy of the value rules, the refusals and the
error rows, and a second path for filters and crosses. The choice is made per column chunk. Nested columns, booleans,
decimals, fixed-size binary, INT96, delta encodings and LZ4 stay with pyarrow.

## Gains

| Change | Before | After |
| --- | --- | --- |
| The page decoder, with each dictionary hashed once | 1.26 to 1.55 µs | 0.52 to 0.68 |
| Looking the hashes up while transposing, and NumPy instead of Arrow's casts and null checks | 0.51 to 0.59 | 0.46 to 0.57 |
| No `to_numpy`, which imports pandas where it is installed: the first file's extra time | 0.63 to 0.77 s | 0.43 |

| Input | Before | After |
| --- | --- | --- |
| Row groups of 50,000 rows | 1.20 to 1.35 µs | 0.61 to 0.75 |
| Written by Polars; by DuckDB | 1.17 to 1.24; 0.97 to 1.16 | 0.48 to 0.52; 0.65 to 0.71 |
| With a filter | 1.42 to 1.69 | 0.78 to 0.84 |
| 25 of 150 zstd columns, 19 of them UUID strings | 0.77 to 1.19 | 0.56 to 0.72 |
| Files of 4,000 rows | 2.8 to 3.6 | 1.9 to 2.2 |
| Files of 100 rows | 4.4 to 5.9 ms a file | 3.5 to 4.1 |

What remains per row is Snappy (0.10 µs), the lookup (0.10), the indices (0.07), splitting and hashing strings (0.06),
and Python (about 0.15). A column chunk has a fixed cost of about 0.15 ms, so pyarrow still decodes row groups of fewer
than 3,000 rows: at 2,000 rows it takes 1.7 to 2.2 µs, and the page decoder 2.7 to 3.6.

## What failed

- Deleting `read_dictionary` altogether made lists of strings almost twice as slow (0.65 against 0.36 µs), so nested
  leaves keep it.
- Transposing alone takes 0.02 µs in a loop, but took 0.08 in the reader, whose arrays are not in the cache. Blocks of
  64 to 1,024 rows and prefetching the indices all gave 0.095 to 0.12 µs for the lookup.
- `pa.decompress` returns a buffer of the requested size even if the data is shorter, except for zstd. A corrupt page
  would then have had uninitialized values. Snappy's own length prefix is compared instead, gzip and Brotli are read as
  streams, and LZ4 has neither.
