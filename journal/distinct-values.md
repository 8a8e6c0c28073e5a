# Distinct values, and values that cannot mean what training saw

## Problem

[Canonical text](canonical-values.md) made one value one feature in every tool, and also merged the versions `1.10` and
`1.1`, the codes `007` and `7`, Namibia's `NA` and null, and `f` and `0`. Rows with click rates of 2% and 40% both
predicted 0.22 (measured). Other input was accepted although it had changed its meaning. Epoch milliseconds for a timestamp
lowered an AUC from 0.82 to 0.64, and lists that pandas had written to CSV from 0.79 to 0.59 (both measured).

## Decision

The kernel that writes canonical text also returns flags: the notation that it has rewritten, and the class of the value.
A column has one mask. A flagged notation in the mask is hashed as spelled, and a flagged class is refused. So a hash is
still a function of the bytes and the column, canonical tokens keep their hashes, and the vector loop is unchanged.

| Question | Choice | Rejected |
| --- | --- | --- |
| What keeps its spelling | One notation of one column | The whole column: keeping `NA` would stop `\N` from being null and `7.0` from being `7`. A list of the sampled values: it misses `1.20` |
| The evidence | Two spellings of one token in one file, or in partition directories | The declared type: the same rows would give another model as CSV, and `07` in a string would no longer equal the 7 that pandas reads |
| Comparing spellings | 64-bit hashes | The 32-bit hashes of a batch: 260,000 padded identifiers have about 8 false collisions (computed) |
| `7.0` and `7` in JSON | One value | Distinct, as in other formats: an existing test showed that a JSON number may have either form |
| Floats for a column with `1.10` and `1.1` | Refused | Accepted: `pandas.read_csv` would merge them again, without a message |
| Integers for a column with `007` and `7` | Accepted as `7` | Refused: one file with both `07` and `7` would stop a job whose other files have integers |
| Serialized lists | Refused | Parsed: JSON, Python, NumPy, Spark and PostgreSQL each have a notation, and Spark's has no quoting |
| Where a class is refused | Only in a column whose sample has another kind | Everywhere: a search query can be `6.02e23` or `["a"]`, and would fail a whole call |
| A long list in `predict` | All values count | Truncated to 1,024: the limit bounds a worker's memory, which a call does not share |

A collision that is not in the sample of a large input stays merged. A chain keeps a notation once any night has seen it.

## Cost

The first guess was that inspection could afford to decode its sample through Arrow, where the values are at hand. It
doubled the CPU time of small jobs, and changed the messages about malformed text. The text parser then tokenized the sample a
second time in one kernel, which skips repeated tokens with a cache of 1,024 hashes per field.

CPU seconds of a whole reference job on Criteo-like rows, measured on three cores of a loaded machine, as the range of three
alternating runs:

| Input | Before | Through Arrow | One kernel (chosen) |
| --- | --- | --- | --- |
| 200,000 rows of text, all inspected | 0.50 to 0.57 | 0.86 to 1.11 | 0.59 to 0.67 |
| 400,000 rows of text, sampled | 0.43 to 0.52 | 0.94 to 1.16 | 0.58 to 0.63 |
| 400,000 rows of Parquet, all inspected | 1.43 to 1.75 | 1.77 to 2.28 | |

This cost is bounded by the size of the sample. Decoding a row takes 0.99 to 1.07 times as long as before in
four inputs (medians of 20 alternating pairs), which is within the noise of that machine.
