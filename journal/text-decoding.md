# Text for jobs that need more than plain columns

## Problem

The text parser hashes tokens without building columns. Weights, crosses, segments and expressions
need columns, and JSON lines have no fixed ones. Byte ranges, staging and error positions all depend
on one interface, `parse_text`, and should not be written a second time.

## Delimited text

Measured with `benchmarks/text_parsers.py` on one core of a busy machine, on Criteo-like rows of 39
features. The table has the medians of three runs.

| Parser | µs per row |
| --- | --- |
| Plain columns | 0.17 to 0.18 |
| A weight and a cross, with all tokens copied to Arrow strings | 1.79 to 1.89 |
| A weight and a cross, as further fields of the direct parser | 0.24 to 0.28 |

We guessed that the Arrow path would cost three times the direct parser, and it costs ten. In a
profile, copying the tokens took half of that, and the rest was spread over the column kernels and
Arrow's casts. So a weight, a cross's members and segments are parsed as further fields, and only jobs
with expressions or lists decode to Arrow. A range with an invalid weight is parsed again through
Arrow, which knows the position of every row.

Both paths were later merged: see [worker-row-cost.md](worker-row-cost.md).

## JSON lines

| Decoder | µs per row of 535 bytes | Problem |
| --- | --- | --- |
| `pyarrow.json`, without hashing, one run | 6 | Fails if a key is `7` in one row and `"7"` in another, infers a float for 2^64 - 1, and cannot skip one line |
| msgspec, with every scalar as text, with hashing | 16 to 34 | Creates Python objects, and holds the GIL |

We chose msgspec, because a row's values must not depend on the other rows of its batch. Batches of 128
KiB to 2 MiB of text made no difference beyond the noise. Rows were first decoded to a `Struct`, whose
field names cannot contain a quote or a backslash, so they are now dictionaries.

Whether a key exists is decided on a sample of the whole input. A check per file would refuse small
files that happen to lack a sparse key.

Both decisions were later reversed: see [json-decoding.md](json-decoding.md).

## CR line ends and rows of only delimiters

A file with CR line ends has each CR replaced by a line feed before it is parsed. That keeps every
offset and leaves the kernels alone. It is recognized by a CR, and no line feed, outside the quotes of
its first 64 KiB, because Excel for Mac writes line feeds inside cells.

A row of only delimiters is a blank line only if the file has the label's column, where it would be
malformed anyway. In `predict` it is a row of missing values, and dropping it would shift the output.
