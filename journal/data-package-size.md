# What can be removed from `data/`

## Problem

The package grew from 11,630 to 12,883 lines, although the one reader deleted staging. Several changes had landed side
by side, so we expected much of the growth to be duplicated or dead.

That guess was wrong. A search for names without a caller found one function. In the conversion of Arrow columns,
the expressions, the value rules and the table formats, the statements that the tests did not reach were error
paths and rare inputs. The growth is behavior: SQL types, kept notations, JSON kernels and table schemas.

## Options

All figures are measured, on one core of a loaded machine.

| Change | Cost | Result |
| --- | --- | --- |
| One helper for calls in threads, one provisional flag, one function that lists each field's hashes | None | Done |
| Find the derived columns of a field with `list_steps` instead of a regular expression | None. `'day'` in a literal no longer counts as the column `day`, which had reset a field in a warm start | Done |
| Sum list lengths instead of reading stored offsets | 1.2 instead of 0.6 ns per row of a list column | Done |
| Write the digits of long integers on the stack, without a scratch array | 48 to 54 instead of 38 to 49 ns per 19-digit integer | Reverted |
| Filter lists with Arrow's own kernel | 104 instead of 108 ns per row of the retail table | Not done: lists of string views still need the recursion |
| Drop the vector loop of feature version 1 | Not measured. Exports of release 0.1.0 would predict text more slowly | Not done |
| Compare requests with the profiles field by field, as inspection does | Not measured. Several array operations per field and request | Not done |

## Dicts that stand for maps

Predicting each row alone, for every column type and kind of frame, showed that a dict's prediction could depend on
the other rows. Dicts became a struct, which has one key order for all rows and cannot tell a null value from an
absent key, and a batch of only `{}` became nulls. Nothing in a dict says whether it is a map, so the types that training
stored for the expressions decide. This added more lines than any one removal saved.

## A second attempt: the same logic in several loops

The package had reached 13,640 lines. This time we looked for mechanisms that exist twice under different names, which
neither a search for dead code nor one for copied lines finds. The goal of fewer than 11,630 lines was missed.

| Step | Lines |
| --- | --- |
| Moved, because they do not read a job's input: the generators, the gate's rows, and the input of `predict` | 1,321 |
| Deleted, net | 252 |
| Added meanwhile by faster Parquet decoding, the alignment of labels and others | 279 |
| The result, against 11,630 at f01f175 | 12,346 |
| Like for like: f01f175 without the files that moved | 10,338 |

Of the remaining difference, 515 lines decode Parquet pages, 505 scan JSON, and 305 set rows aside and check the holdout.
The rest is mostly the types of expressions, value rules and table schemas.

| Change | Effect, measured | Result |
| --- | --- | --- |
| One kernel and one loop for hashing text, copying its tokens for Arrow, and sampling its values. Each had its own padding, growth and handling of malformed rows | A plain row takes 117 instead of 114 ns, and 127 instead of 122 in the 4 MB blocks of gzip. With a filter or a cross 1 to 3% more, sampling 4% less | Done |
| Feature version 1 as a bit of the value mask. The vector loop of later versions is also correct for it, because it accepts only tokens that no version rewrites | Version 1 text takes 134 instead of 123 ns | Done |
| One loop for logarithmic and quantile bins | With quantile bins, 361 instead of 379 ns | Done |
| One method of `RowHasher` converts a column and records its invalid rows | Not measurable | Done |
| Write each Arrow column into the rows, without the kernel that looked up and transposed all columns | Within the noise, now that plain Parquet columns bypass Arrow | Done |
| Also drop the cache of dictionary hashes, 40 lines | Parquet with three crosses takes 450 instead of 320 ns | Reverted |
| Move the listing and the table snapshots (1,030 lines) or the holdout modules (400) to packages of their own | It would reach the figure without removing anything | Not done |

The times of text are medians of 60 alternating pairs on one core. In 4,000 generated texts with malformed rows, and 576
combinations of Arrow type, role and rules, the old and the new code gave the same hashes, counts, messages and offsets
under all three feature versions.

The merged kernel first parsed quoted CSV 20% more slowly. We suspected register pressure, but the byte loop had the same
instructions in both builds, which leaves its alignment as the likely cause. Separate kernels for the other steps changed
nothing, and a branch for ordinary bytes was slower. The loop now copies up to the next special byte with one vector, and
takes 489 ns per row where the old code takes 634.

Values are now sampled only from valid rows, and a numeric column from its first 64 distinct tokens instead of from whole
blocks of 64 rows.
