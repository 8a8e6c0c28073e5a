# Text with two parses, and damaged text

## Problem

Malformed text was repaired row by row, and each repair guessed between two meanings of equal bytes.

- `1,2,"large` and `0,4,55"` are two rows of a writer without quoting, or one row of a writer with it. A rule on the line
  count, the delimiter and the labels merged some such rows silently, and called some valid values malformed.
- An object after a truncated JSON record is a nested value or the next record. 130 lines of kernels compared its keys
  with those of the truncated record, and still trained on some nested objects.
- NUL bytes counted as damage only in runs of 4,096, so a lost sector became a part of one value.

## Quoting

| Option | Result |
| --- | --- |
| A stricter rule for each row | [Refused valid addresses](bugs/quoted-addresses-are-malformed.md), and no key could override it |
| Refuse every undeclared file whose values differ in two quotings | Refuses each file without a header that quotes its strings |
| Search the whole file for evidence | A worker reads one range, and a pipe is read once |
| Refuse if the rows differ, unless the job or the first 128 KiB rule out one parse | Chosen |

`data.quoting` now defaults to unset, so that `"standard"` is a declaration. Earlier releases stored their default, so in
their exports and schedules it is none. The evidence in the first bytes is a proof, not an estimate: a quoted column name,
or a valid row that has another column count without quoting. If it comes later, the file is refused although it has one parse.

A file to score may have another writer than the training files. If the model's quoting is `none` or `backslash`, a
well-formed standard value with an escape is refused, unless another quote rules out standard quoting. `predict --quoting`
decides. `"desk"` keeps its quotes, because a standard writer that quotes it would quote the header too.

## JSON

The search for a record inside a malformed one is deleted. A record is valid only if a record or the line's end follows it.
Skipping to the line feed alone would count a whole Firehose file as one row, so skipping also stops at `}{`, which is
never between the tokens of a valid record. Valid objects that end the skipped text are counted, and not trained on.

The cost: without separators, a truncated record takes the next one with it, and counts as two rows. Keeping that record
whenever it cannot be a value would be sound, but a truncation after `:`, `[` or `,` would remain ambiguous.

## NUL bytes

A run refuses the file if it has at least 8 bytes, and one for each column. A shorter one cannot hide a row, so it may be
padding. No exact rule accepts longer padding: a lost sector can end where a value does. A separate scan would read all text
from memory twice. Instead, the tokenizer matches NUL along with the quote, and calls such a row malformed, as the JSON
grammar does anyway. The cursor scans only text that has a malformed row.

## Lists that are not lists of categories

Hive's text format separates array elements with the byte 0x02, which now marks a serialized list. Splitting it silently
would let a sample decide that a column has lists. A list of mostly fractions is a vector, so it is refused as a categorical
column unless it is derived. The intervals of `pd.cut` are hashed as the text that `to_csv` writes.

## Speed

`benchmarks/parse_throughput.py`, in million rows per CPU second (measured on a loaded machine, the range of the medians of
six alternating runs):

| File | a154f47 | With these checks |
| --- | --- | --- |
| Criteo | 3.03 to 4.15 | 2.69 to 4.21 |
| CSV | 3.35 to 4.06 | 3.23 to 4.13 |
| Quoted CSV | 1.22 to 1.59 | 1.20 to 1.48, and lower in five of six pairs |
| JSON lines | 0.52 to 0.64 | 0.52 to 0.58 |
