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

The first decoder returned only Arrow dictionary arrays, in which null is an entry, and `RowHasher` hashed each dictionary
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

## From pages straight to hashes

A worker still took 1.16 µs per row of Parquet, of which decoding was 0.6. A third of that was Python: each column of
each batch became an Arrow array, was sliced four times and then unwrapped. In a worker, Python's time is several times
that of a hot loop, because every kernel evicts the interpreter from the caches.

So a column that is used by one field and nothing else now bypasses Arrow, as in text. Each dictionary, and each page
of plain values, becomes a table of hashes, and one kernel decodes the indices and looks them up. The value rules stay
in one place, since the tables come from the same kernels. If an entry is invalid, the rest of its row group goes
through Arrow, which knows the filter and writes the error. The bits are unchanged.

| Step, ns per row, one profile each | Before | After | Change |
| --- | --- | --- | --- |
| Snappy | 130 | 47 | `cramjam` instead of pyarrow |
| Indices, lookup and transposition | 188 | 108 | The lookup is in the decoding loop, and the transposition has vectors |
| Splitting and hashing strings | 75 | 29 | No copy for padding, no null mask, no concatenated pages |
| The rest, mostly Python, with the profiler's overhead | 335 | 114 | No Arrow arrays |
| All, without the profiler | 590 to 600 | 240 to 290 | |

Timed by themselves, with the variants alternating in one process:

| Choice | ns per row |
| --- | --- |
| Snappy: pyarrow; **cramjam**; our own, with branches; our own, without | 110 to 114; 49 to 51; 56 to 57; 35 to 36 |
| Indices and lookup: scalar unpacking; **vector shifts** | 79; 66 (for `x86-64-v3`: 97; 84) |
| Batches of 13,000 rows; 26,000; **52,000**; 105,000 | 311; 286; 271; 258 |
| Row groups of 500 rows: pages, pyarrow | 3,900, 2,300 |
| Of 1,000 rows; of **2,000**, the new threshold | 2,000, 1,500; 1,100, 1,300 |

Our own Snappy would save another 2% of a worker's CPU, for 40 lines that write memory as untrusted bytes dictate.
cramjam also reports the decompressed size. Larger batches would save 13 ns, and take 16 MB more.

Files of 7,000 rows take about 1 µs per row to decode. The kernels are 0.3 of that, and the rest is 5 ms of Python for
the footer, 40 columns and 80 pages. One kernel for a whole row group could halve it, but needs that Snappy decoder. It
is not built: 5 ms cost a third of the file's GET (at list prices).

Pages above 2 MiB are [decoded in parts](bugs/single-page-parquet-exhausts-worker-memory.md).

## Cache misses and page faults

With kernels for `x86-64-v3`, a worker's reading thread took 377 ns per row, of which 40 were in Linux: both arrays of a batch of 52,000
rows were above the size that the heap retains. The machine's load changed each timing by 30%, so the old and the new code ran as two
processes that shared one core. Their ratio then repeats within about 2%, except for the page faults.

| Step, ns per row | Before | After |
| --- | --- | --- |
| Page faults, with **batches of 38,000 rows**. Before, they depended on the heap's free chunks | 2 to 81 | 3, and 9 more in Python |
| Hashing strings, with **the vector loop of the text parser** | 29 | 10 |
| Transposing, with **prefetches of both matrices** | 31 | 17 |
| Indices and lookup, with **a sequential prefetch of the dictionary**, measured together with the expansion below | 94 | 82 |
| All | 324 to 415 | 293 to 372 |

Whole workers side by side (`benchmarks.worker_cpu`) took 0.90 and 0.99 µs per row instead of 1.01 and 1.10 with 4M parameters, and 1.42
instead of 1.46 with 50M, where two shards spend much of it on merging. The digests are equal. The billed time fell by only 0% to 5%, since
the link and the barriers decide it at 1,769 MB. The peak memory rose by 23 to 73 MB, probably through holes in the heap.

## What failed

- Inserting the nulls with a vector permutation, and looking up hashes and codes in separate loops, was 2% to 5% slower. A first
  comparison of separate runs had shown a gain of 20%, which was the machine's load. Prefetching the output gained nothing either.
- A second Snappy decoder of our own, with copies of 32 bytes, took 0.73 to 0.82 times cramjam's time on identifiers and URLs, 1.0 to 1.1
  times on integers, and 3.4 times on sparse floats.
- Dropping Arrow's output from the page decoder would have saved 50 lines. But inspection, filters and crosses would
  then wait for pyarrow, which cannot skip pages.
- Decoding tiles of 4,096 or 8,192 rows, so that the transposition stays in the L2 cache, gained nothing.
- Looking up the present values first, and selecting the null's hash afterwards, compiled to a branch: 101 against 55 ns.
- Deleting `read_dictionary` altogether made lists of strings almost twice as slow (0.65 against 0.36 µs), so nested
  leaves keep it.
- Transposing alone takes 0.02 µs in a loop, but took 0.08 in the reader, whose arrays are not in the cache. Blocks of
  64 to 1,024 rows and prefetching the indices all gave 0.095 to 0.12 µs for the lookup.
- `pa.decompress` returns a buffer of the requested size even if the data is shorter, except for zstd. A corrupt page
  would then have had uninitialized values. Snappy's own length prefix is compared instead, gzip and Brotli are read as
  streams, and LZ4 has neither.
