# CSV, TSV and Parquet

Logs come with headers, quoting and column types, and a model must give the same prediction for a row
in any of them. Figures are measured on one core of a busy machine.

## One text parser, not pyarrow's

| Option | Million rows per CPU second | Other |
| --- | --- | --- |
| `pyarrow.csv`, decoding only | 0.51 unquoted, 0.57 with every string quoted | Workers would import pyarrow; no byte offset for a malformed row |
| The Criteo kernel with a delimiter, a column map and a scalar path for lines with a quote (chosen) | 2.95 and 0.94, with hashing | One set of rules for numbers and labels |

The cost falls on Criteo text. Parsing 8 MiB of real rows, best of 30, in four alternating runs: 1,747,
1,743, 1,007 and 1,739 MB/s before, and 922, 1,303, 1,289 and 892 MB/s after. The low runs coincide
with other load, so the loss is about a quarter, or 0.05 µs per row, against 3 µs to download a row at
80 MB/s. The column map and the normalization below were not timed separately. I guessed that Numba's
reference counting was the cause; compiling without it gave 1,436, 919 and 952 MB/s, which is not worth
a private option. A Criteo worker imports 816 modules instead of 825, because staging is now imported
on demand.

## Splitting CSV with quoted line breaks

| Option | Problem |
| --- | --- |
| Sample the file, and split by line if the sample has no quoted line break | Wrong when the first one comes late |
| Stage every CSV file | One worker per file, and a write and a read of all rows |
| An index pass that counts quotes | Downloads everything twice, and one stray quote flips the parity of the rest |
| Resolve the boundary from the bytes before it (chosen) | 128 KiB more per 8 MiB range |

A row has at most 64 KiB, so one of the lines in any 64 KiB starts a row. `find_row_start` parses forward
from all of them. The paths almost always merge, and a single survivor is exactly where a sequential
parser would be. If several survive, the window grows eightfold, up to the start of the file or a limit at
which the job fails with an explanation. Error recovery depends only on the text from the row's start, so
the argument also holds for malformed files, and each skipped row is counted once. A test compares ranges
with the sequential parser on random sequences of quotes, commas and line feeds.

## The same hashes

pandas writes an integer column with nulls as `260.0` and a boolean as `True`, while Parquet stores
typed values. Hashing bytes unchanged would make an identifier another feature on the first night with a
null. So categories drop a zero fraction and surrounding spaces, and booleans are lowercased. `1.0` and
`1` as version strings become one feature, which is the smaller harm. A float identifier above 2⁵³ is
refused. Unicode normalization was left out: logs are written by programs.

## Parquet

A shard's share of a round is often smaller than a row group: about 55,000 rows in a job of 200 million
rows, 300 shards and 12 rounds, against a million rows in a typical row group. Reading directly would
decode each row group 18 times (projected), and rounding shares to row groups would leave most shards
idle. So large row groups are staged, in parallel (0.43 million rows per CPU second), and small ones are
read directly (0.78).

A failed read inside pyarrow can surface as a decoding error, which would fail a job for good during a
store outage. The file object keeps the original error and raises it afterwards.

## Tolerance and shuffling

The tolerance is a count, not a fraction: a worker that alone exceeds a count can fail at once with a
position, while a fraction is known only at the end.

A full shuffle would need a pass that rewrites the input. Permuting blocks of 512 KiB needs none and
costs one GET per block, $0.04 for 46 GB (computed at list prices). Rows of one block stay together.
It is off by default because the natural order ends with the newest rows. input-order.md has what
replaced this, and its effect on quality.
