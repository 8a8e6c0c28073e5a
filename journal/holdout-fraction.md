# Which rows `holdout_fraction` holds out

## Problem

The choice must not depend on shards, order, features or other files, and evaluation should not read
a large input a second time.

## Options

| Option | Why not |
| --- | --- |
| A hash of the row's values | Equal rows land on one side, and a new column moves rows |
| Whole files | Fails for one file, and holds out whole hours or campaigns |
| The head of each file or row group | Cheap in every format, but wrong for sorted files |
| The row number | A shard that starts in the middle of plain text does not know it |
| A rule that depends on the size of the input | A warm start would have trained on the next night's holdout |

Chosen: the position in the file, which is the row index of Parquet and the uncompressed byte offset of
text. One pseudorandom block of every `1 / fraction` is held out, so the holdout is stratified over
a sorted file. Text is cut before it is parsed, so both parsers select the same rows.

## Block size

A block is one row of Parquet or 64 bytes of text. In a plain file of more than 64 MiB, one block is held
out of every 4 MiB, and evaluation downloads only those. For 401 GB that is about 96,000 requests, or
$0.04 (projected, at list prices). Strata of 2 MiB would cost as much as reading everything. The price is
a coarser sample, with as few as 16 blocks from one file.

Compressed text and Parquet row groups cannot be entered in the middle. They are downloaded and decoded
twice, and hashed once.

## Cost

CPU seconds to decode and hash a million Criteo-like rows from memory, with a fraction of 0.02. Measured
three times on a loaded machine.

| Format | No split | Training rows | Held-out rows | Bytes read for them |
| --- | --- | --- | --- | --- |
| Plain text, 239 MB | 0.18 to 0.22 | 0.55 to 0.57 | 0.01 | 2.1% |
| Gzip | 0.94 to 0.96 | 1.12 to 1.22 | 0.85 to 0.96 | All |
| Parquet | 1.65 to 1.86 | 1.59 to 2.20 | 1.26 to 1.39 | All |

Cutting the training rows out of large plain text took 0.73 to 0.95 s, so its few ranges are parsed in
place. Of what remains, joining their batches is 0.06 s, and 0.16 s is in the benchmark's own read buffers.
