# Two spellings outside the sample

## Problem

A column [keeps](distinct-values.md) `007` apart from `7`, or `NA` from an empty value, if one file has both. For a large input only
a sample decided that. A first check applied the sample's rule to each batch of a task. It missed two spellings in different
batches, and its verdict on two rare ones depended on the batches' bounds.

## Decision

Each parser gives every categorical token a code of 12 bits while it hashes it: a group (missing, zero, or a sign and a digit count)
and a variant (the null marker, or the leading zeros). Two spellings of one value have one group and two variants. A task reports the
codes of the rows that its filter keeps, by file. The run fails if the union has a file with two variants that the sample's rule
would have kept apart. For null words that is exactly the sample's rule.

| Question | Choice | Rejected |
| --- | --- | --- |
| Scope | One file, or the partition directories | The whole input: it refuses logs whose writer changed from `NULL` to empty values, which train correctly today. Two files with only `007` and only `7` can need either answer. The released contract calls them two writers, and `data.spellings` declares the other reading |
| Whether `7` and `008` are refused | No, if the column's integers are listed too: the sample selects columns with few of them or with mixed widths | Listing all: 15 KB a task for 26 hexadecimal columns at a threshold of 128 sampled integers, against 2 KB at 32 (measured). A mask of 64 hashed bits is full after 300 values |
| Unlisted integers, or 1,024 in one group | Codes decide, so the run is refused by name | Accepting them: that is the silent merge. No bounded message decides whether two sets are disjoint |
| Filters | A code per row | Masks per batch: they include dropped rows, so `country = 'US'` would fail on Austria's postal codes |
| What happens then | The run fails | A restart with the revised rule needs no key, but the spec, the export and the gate all assume one feature spec |

## The other notations

At first the sample alone decided them. That can be wrong only where two spellings have two meanings.

| Pair | Two meanings in an ordinary file? | Decision |
| --- | --- | --- |
| `f` and `0`, `t` and `1` | Yes: a gender column with `m`, `f` and a rare `0` for unknown, or codes of one character | The letters are one more variant in the groups of 0 and 1. They already took the parsers' slow path, so other rows pay nothing |
| `7.0` and `7` | No. As a number, an identifier or a version, both are the same, and a file has both if it joins the output of two writers. `7.1` and `7.10` are the ambiguous pair, which the workers report | Merged |
| `true` and `1`, `07:05` and `07:05:00`, a UUID in both letter cases | No: each pair is one Boolean, time or UUID | Merged |

A refusal of the last two rows would stop jobs that are right today. If the sample has such a pair, the column keeps it apart, as
released. That divides one value's rows between two features, in training and prediction alike, and merges nothing.

## Cost

Measured on a loaded machine, for 26 hexadecimal and 13 numeric columns, as medians of 26 alternating passes on each of two cores:

| Decoding, ns per row | Without the codes | With them |
| --- | --- | --- |
| Text | 252, 294 | 275, 321 |
| Parquet | 412, 439 | 461, 483 |

That is 9% to 12% of decoding, and about 2% of a worker's CPU time. The aim of being far cheaper than the check of each batch
was missed. That check had once been measured at 17% for text, but took only 1% to 5% when it was timed again. The first version of the
codes took 20% to 45%, mostly because it read the hash of every row with an integer, which missed the cache.
