# Inputs that gave a wrong model or passed a limit

Each of these was reproduced with exit status 0, an abort or unbounded memory. Figures are measured on
a heavily loaded virtual machine.

## Parquet strings

A file of 0.2 MB with four dictionary entries of 30 kB took 5.3 GB, because batches had a fixed row
count. The footer does not give a column's decoded size, or even whether its dictionary fell back to
plain pages.

| Option | Result, on 60,532 real Criteo rows | Decision |
| --- | --- | --- |
| Decode one row first, to find the longest entry | 19 to 44 ms on top of 75 to 139 ms | Too slow, and no help for delta encodings |
| Keep every string column as a dictionary | 64 against 75 ms for row groups of 50,000 rows, but 134 against 85 ms for 2,000 | Only for large row groups with few distinct values |
| Decode everything in small steps | Decoding takes 49 ms in batches of 26,000 rows, 79 ms at 1,024 and 107 ms at 256 | Only for the remaining string columns, at 1,024 rows |
| Parse page headers ourselves | Not built: a request per page when streaming, and no bound for `DELTA_BYTE_ARRAY` | |

Microseconds of CPU per row to read and hash a file, as the median and range of 7 alternating runs. The
generated files have 400,000 rows, and all hashes are unchanged.

| File | Before | After |
| --- | --- | --- |
| Generated, one row group | 1.62 (1.41 to 1.74) | 1.49 (1.43 to 2.08) |
| Generated, row groups of 50,000 rows | 1.61 (1.24 to 1.78) | 1.66 (1.54 to 1.97) |
| Real Criteo rows | 1.80 (1.42 to 1.89) | 1.80 (1.60 to 1.90) |
| Generated, without dictionaries | 1.63 (1.51 to 2.12) | 1.81 (1.68 to 2.38) |
| Generated, row groups of 2,000 rows | 1.79 (1.44 to 2.10) | 2.17 (2.05 to 3.00) |

The last two pay for the steps and gain nothing from dictionaries. Steps of 4,096 rows recover about
half of that, but quadruple the memory at an abrupt change of length. The job with the 0.2 MB file now
peaks at 261 MB in the client and 227 MB in the worker.

A page is still decompressed as a whole. The limit on a column's mean value size catches the huge pages
that writers produce, but not one huge page among many small rows.

## Parquet footers

A footer of 10.9 MB took 104 MB when decoded, which set the limit of 32 MiB. pyarrow's
`RowGroupMetaData.column` lets C++ exceptions escape, so it aborts for an encrypted column. Such a file
has a signature after its footer, and only then is one value of each column decoded through a call that
does raise. The same abort remains for some corrupt footers: of 936 single-bit flips, 6 aborted, and 2
changed the rows unnoticed, since a footer has no checksum.

## Repeated headers

Comparing hashed fields with their column names would reject a valid value `site` in a job whose only
feature is `site`. So the parser compares all columns, by the sum of their hashes, which also finds a
header in another order. A table of the names' first bytes rules out nearly every row at its first
token. CSV takes 0.29 µs per row before and after, and 0.26 against 0.28 (ranges 0.16 to 0.32 and 0.19
to 0.38) with a hexadecimal first column.

## Holdout copies

The share of holdout rows that occur in training is 100% for any data with few distinct values. The
test therefore also needs 50 rows, and a tenth of the sample, that occur exactly once in training: then
independent rows would have missed some. That cannot find a copy of low-cardinality data, which is why
equal sequences count as well. Neither sees most files of a large input, so files of equal size are
compared by their bytes.
