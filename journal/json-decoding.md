# Decoding JSON records

## Problem

The decoder split lines in Python, decoded each with msgspec and built Arrow columns from the Python
objects. It took 26 to 45 µs per row under the GIL, where the whole worker may take 8. It refused
`NaN`, lines above 64 KiB and Firehose's records without line breaks, and it read PHP's empty object
`[]` as a list. Keys were checked on a sample of the whole input, so a key that a later file renamed
became missing. As the weight, that gave a calibration of 1.9 with exit status 0.

## Options

Measured with `benchmarks/json_decoders.py` on one Zen 5 core of a busy machine: files of 7,000 rows
of 733 bytes, of which the job reads 40 keys. The figures are the medians of three runs, in which the
old and the new code alternated. DuckDB was timed separately.

| Decoder | µs per row | Problem |
| --- | --- | --- |
| msgspec and Python lists, with hashing | 26 to 29; nested keys 37 to 45 | See above |
| msgspec to objects only | 5.3 to 5.6 | Holds the GIL, and no column exists yet |
| `pyarrow.json` with declared types, without hashing | 6.6 to 7.7 | Fails if a key is `7` in one row and `"7"` in another, and gives no row offsets |
| DuckDB's `read_json` to strings, without hashing | 5.1 to 6.1 | Reads files instead of buffers, and gives no row offsets |
| Numba kernels, with the key check and hashing | 4.2 to 4.7; nested keys 4.3 to 5.2 | 460 lines of our own |

Inflating adds 0.9 to 1.0 µs. No library leaves room for that, hashing and training, so we chose the
kernels. Prefetching each value 16 rows ahead then cut the copying from 0.96 to 0.68 µs, because the
values of one column are a whole row apart. Scanning takes 0.6 µs. Most of the rest is the conversion
of Arrow columns, part of which is per batch: 8 MiB of text instead of 2 saves 0.2 to 0.6 µs, at
four times the memory, and was not adopted. Inlining the string copy made no measurable difference.

## Design

One kernel validates each record and stores the span of each key that the job reads. The members of
a nested object come from scanning its span again, and so do the elements of an array. One pass with a
stack of open paths would avoid that, but nested keys cost only a tenth more, and the recursion stays
in Python.

The tests compare the kernels with Python's `json` on random records, half of them corrupted. A longer
run of 387,000 records found no difference in what is accepted or in any value.

- **A value does not depend on its batch.** `[]` as a parent is missing, unless an expression's input
  is typed as a list, where `len(items.id)` must be 0 also in a batch of only empty arrays.
- **A range is entered at a line feed,** so all records of a line belong to one range. A file whose
  first line exceeds 64 KiB is parsed record by record from its start.
- **A malformed record ends at the next line feed or `}{`.** With the line feed alone, one skipped
  row could hide a whole Firehose file. `},{` also occurs in arrays, so it counts only where the braces
  balance. A truncated record still takes the record that directly follows it along.
- **Every file has its keys checked,** on its first MiB. The price is that a small file which happens
  to lack a sparse key is refused until the key is in `data.optional_columns`. A key that is renamed
  in the middle of a file is not detected.
