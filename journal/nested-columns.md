# Struct fields, lists and crosses

Ad logs have structs and lists. Release 0.1.0 refused them, so a flattening job had to run first. All figures are
measured in CPU time on one core of a busy machine, where repetitions differ by up to 40%.

## Crosses

A cross folds the 32-bit hashes of its members, in the order of their names, into a state that starts as its hash
key. Concatenating the members' text would have needed the canonical text of every type, which the hashing kernels
never build.

A categorical member is hashed again with the key 0, although its own field may already have a hash. Reusing that
hash is faster, but it depends on the field's key. Adding a member as a feature on a later night would then have
replaced all that the cross had learned.

At first, a missing scalar member of a cross with lists counted as a value, and an empty list gave no value. That
was wrong: a batch in which a list column is entirely null has no list type in JSON lines or pandas, so the hashes
depended on the batch boundaries. Now any missing categorical member empties a cross with lists.

## Limits

A list or a cross has at most 1,024 values per row. A longer one is a malformed row, because truncation would
silently choose which values count. Batches are split at about 2²⁰ list values before any cross is expanded.

## Staged parts

A reader must find any range of rows in a part. These layouts were considered, and only the last was built:

| Layout | Reads | Drawback |
| --- | --- | --- |
| Variable blocks, with their offsets in the staging description | 1 | About 10 million offsets per terabyte, on every worker (projected) |
| Blocks padded to the largest one | 1 | One block of long lists inflates the whole part |
| Fixed records with an offset, followed by blocks of list values | 2 | A second request |

Without lists, the last layout is that of release 0.1.0.

## Speed

| Change | Before, ns | After, ns |
| --- | --- | --- |
| The digits of an integer in one word, instead of a loop over a buffer (prototype, per value) | 20.3 | 1.9 |
| 31 bin boundaries: counting in a vectorized loop, instead of a binary search (per value) | 27.4 | 3.2 |
| The same with 63 boundaries | 34.9 | 5.2 |

- The binary search was meant to have no branches, but its time grew like that of mispredicted ones. Searching level
  by level over a block of rows took 9.9 and 11.1 ns, and was faster than counting only at 255 boundaries.
- With long integers handled in the same loop, the new integer kernel took 10 ns. They now have a second loop.
- Reading identifiers with up to 16 instead of 4 bytes per row as dictionaries gained nothing.
- Arrow's `take` and `filter` both cost about 30 ns per row of a list column. A filter now selects the flat elements.

`benchmarks/feature_throughput.py` gives these medians and ranges, in ns per hashed value:

| Job | One file of 2 million rows | 24 files of 8,333 rows |
| --- | --- | --- |
| 10 flat columns | 18.9 (17.1 to 24.8) | 48.1 (33.5 to 70.8) |
| With two lists, weights and a cross | 28.9 (24.5 to 34.4) | 60.1 (51.6 to 69.9) |
| Also with a filter and a derived column | 41.9 (35.4 to 49.1) | 94.2 (72.0 to 115.3) |

The aim for the last job was 1.5 times the first, and it is missed: the ratios are 2.2 and 2.0. In profiles, the
largest additions are Arrow's decoding of lists, the SQL engine, and copying the rows that the filter keeps.
Hashing first and filtering the hashes is untried.

Alternating with release 0.1.0, the flat job takes 220 (194 to 236) instead of 262 (227 to 287) ns per row on the
large file. On the small files it takes 568 (391 to 773) instead of 465 (313 to 545), which is about 0.9 ms more per
file. Likely causes are the second reader that decodes strings in bounded steps, and more Python work per batch.

### One reader per span, and stored list offsets

The stepped string columns now share the Parquet reader of the other columns, since opening one took 0.23 ms in a
profile. Lists without nulls use their stored offsets instead of summing their lengths. Both changes were measured
together, in ns per hashed value, with the two versions on different cores. The large file repeats the small ones five
times, so it is not the file of the table above.

| Job | Before | After |
| --- | --- | --- |
| Flat, 24 files | 58.8 (46.0 to 80.7) | 48.8 (41.3 to 83.4) |
| All features, 24 files | 116.9 (83.6 to 148.7) | 99.8 (87.5 to 123.1) |
| Flat, 1 million rows | 14.7 (11.8 to 19.2) | 13.5 (12.1 to 16.2) |
| All features, 1 million rows | 37.0 (28.3 to 39.8) | 35.9 (31.4 to 37.4) |

The ranges overlap, so the gain is not established. The ratios are 2.0 and 2.7, and the aim is still missed. In the
profile of the large file, decoding takes 30%, the SQL engine 13% and copying the kept rows 12%, so filtering the
hashes would not reach the aim alone.
