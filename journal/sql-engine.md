# The engine of `filter` and `derived`

## Problem

Users write row-wise SQL, and an export carries it to whoever loads the model. The engine must be fast
on one thread, and it must be possible to confine an expression to its row and to bounded memory.

## Options

Measured on one core with the retail job's three expressions, from Arrow to Arrow, two runs each.

| | Polars 2.2 | DuckDB 2.0.1 | DataFusion 56 |
| --- | --- | --- | --- |
| CPU per row, 65,536 rows a batch | 47, 71 ns | 50, 69 ns | 54, 55 ns |
| CPU for a batch of 10 rows | 0.25, 0.31 ms | 1.5, 1.7 ms; 0.3 ms if prepared | 0.43, 0.45 ms |
| Import and first query | 0.55, 0.77 s | 0.24, 0.25 s | 0.15, 0.18 s |
| Resident memory added | 49, 55 MB | 62, 63 MB | 86, 87 MB |
| Installed size | 170 MB | 66 MB | 134 MB |
| Threads of the process | 8 | 132; none of its own with `async_threads = 0` | 5 |

Throughput does not decide. DuckDB was chosen because it is the smallest, runs in the calling thread
with one connection per thread, and offers what confinement needs: `json_serialize_sql` returns the
parser's own tree, `json_deserialize_sql` turns the checked tree into SQL again, and external access
can be switched off and locked. Confinement was not tried with the other two. The tree's format
is not stable, so the dependency is limited to one minor version. An unknown node is refused.

## What the experiments showed

- With a zoned timestamp, DuckDB took 146 and 173 ns a row. Inputs are therefore UTC without a zone, and
  `AT TIME ZONE` is rewritten to treat its argument as an instant.
- Planning is most of a small batch: 1.8 ms, 1.2 ms without the optimizer, and 0.3 ms as a prepared
  statement. Fetching that as Arrow issues a warning, so each thread keeps a relation instead, at 0.46 ms.
  One query per expression lets an error name its key.
- `current_date` parses as a column. Renaming all columns in the tree turns it into a missing column.
- The first guess was that limits on length and depth bound memory. They do not. The parser copies the
  operand of `CASE x WHEN`, so 14 nested ones gave a tree of 21 MB before any check, and that form is
  refused on the tokens. Nested `replace` and macros such as `nullif` also grow exponentially, so each
  function has a growth factor, and batches are divided by the resulting bound.
- `threads = 1` still started 128 I/O threads.

The whole step costs the retail job 330 to 430 ns a row at 60,000 rows a batch, 550 to 1,190 ns at 12,000,
and 2.5 to 4.3 ms for 10 rows (measured on a loaded machine). More than a third of a large batch is the
copy of the kept rows of all columns. Hashing first and dropping afterwards was not tried.

## Column types, first design

[expression-types.md](expression-types.md) replaced this, and the timestamps without a zone.

The stored type cannot be used, since text has none and pandas turns integers with nulls into floats.
Inspection starts without types. When an expression fails, the failing batch joins a sample, from which
the types are inferred again, until all inspected rows pass or the types stop changing. This needs no
sampling code per format. A narrow type comes first, because it fails loudly: numbers taken for strings
would be compared lexicographically without any error.

## One database for all threads

A fault test with a lifetime of 30 s stalled on a machine of 32 cores, and passed on 2. Its workers spent 21 s of CPU (measured) on 2,480 rows in 48 files, instead of 2.5 s.

My first guess was a missing kernel in the cache, but the workers compiled nothing. The second was the contention of 24 decoding threads: decoding resident files in one thread gave 11 s. The rest was `functools.cache`, which does not make concurrent callers wait. Every thread that opened a file missed it and opened a database of its own, and those contended for the worker's single `malloc` arena. With a lock around the parser, a worker takes 2.9 s.
