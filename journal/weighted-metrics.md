# Weighted metrics, segments and field profiles

All times are measured CPU times on one core of a busy machine, with 2 million logits in batches of 26,000.

## Weighted sums

Holdout metrics come from integer sums, so they do not depend on how rows are divided. Weights had to keep that property.

| Option | Why not |
| --- | --- |
| Sums of floats | The result depends on the batches and the shards. Not built |
| Round each weight to a multiple of the training unit | A holdout or an incumbent can have another scale, and would be rounded to 0 or clipped. Not built |
| One group of integer sums per 8 binary exponents | Chosen. It is exact for every float32, and equal weights give the bits of unweighted rows |

| Rows | ns per row | Payload of one shard |
| --- | --- | --- |
| Release 0.1.0, unweighted | 19 to 31 | 59 KB |
| Unweighted, sums and histogram in one loop | 39 to 43 | 59 KB |
| Unweighted, two loops and sums in local variables | 8 to 9 | 59 KB |
| Weights 1 and 10 | 21 | 146 KB |
| Log-normal weights with σ = 3 | 77 | 433 KB |
| Unweighted, one segment column with 21 segments | 61 | 136 KB |
| Weights 1 and 10, and that column | 104 | 334 KB |

The payload begins with the four fields of 0.1.0, because a run of that release can be resumed in its evaluation round.

## Segments

Workers could find frequent values themselves, but a heavy-hitter sketch gives exact metrics only to values that it never
evicted, and staged rows have no text. So inspection chooses 20 values per column from its sample of the holdout, and
workers sum exactly those. The price is that a value which the sample misses stays among the other values.

A segment's histogram has 64 bins per logit instead of 1,024. On normal logits, its AUC differed from scikit-learn's by 0.000003.

## Field profiles

A set of all values is too large for an id, and a sample misses most of its values anyway. So a profile keeps 64 frequent
hashes and their share, and a check asks whether that share has collapsed. 39 fields take 19 KB of JSON. Three rules guard
against false notes:

- A frequent value must occur in two of 16 blocks of the sample. In sorted logs, one user fills one block.
- Unless the profile is complete, the checked rows need 30 distinct values. All rows of one request have the same user.
- A sample cannot tell a constant 0 from a rare flag, so only a fully read input gets that note.

With a model of 60,532 Criteo rows, its holdout gave no note, as a whole or in 76 slices of 200 rows. Rows of the terabyte
logs, whose values are hashed differently, gave one.

The first check looped over the fields and took 1.0 ms per call for 39 fields. One sort of all fields takes 0.55 to 0.7 ms
for 1,000 rows or more, and 0.3 to 0.4 ms for 100, beside 3.5 and 2 ms for the prediction. Profiling all 260,000 rows of a
small input took 0.3 to 0.5 s, and 17,000 rows take 0.03 s. So all rows are read only if a field looks constant.
