# Vectors as features

Pretrained embeddings are the only signal for an item without impressions. `data.vectors` gives them to the hashed models.

## Options

| Option | Result |
| --- | --- |
| One binned numeric field per dimension | Worked before, but costs 16 to 256 fields, and dimensions interact with each other. It is the baseline below |
| A dense projection beside the network | Needs a merge rule, an exchange and an export of its own, and `fm` has no dense part |
| **One hash bucket per dimension, summed with the values as weights** | Chosen. It is a list field with weights, so the table stores, exchanges and merges the projection |

A vector is therefore two fields. An ordinary one says whether it is present, so a missing vector is a value of its own, and
statistics, crosses and the shift detector need no change. The second is the weighted sum, which is 0 for a missing vector. The
hashes of the dimensions are evenly spaced, so they never share a hash bucket. A working set always requests them. A batch without
vectors takes the earlier code paths, so the golden digests and `FEATURE_VERSION` are unchanged.

## Scale

Inspection stores each vector's mean and its root mean square distance from it, and a warm start inherits both. One scale serves all
dimensions, because whitening would give noise the variance of signal. A vector more than 4 scales from the center is moved inward.

The norm of a scaled vector acts as a learning rate. These are measured excess log losses on unseen items, in millinats, on 1 and 16
shards, from the generator of `benchmarks.vector_gain`. The variance of principal component `k` is proportional to `1 / k`.

| Norm | `fm`, 16 dimensions, 2M rows | `deepfm` | `fm`, 96 dimensions, 1M rows | `deepfm` |
| --- | --- | --- | --- | --- |
| 0.5 | 6.19, 5.95 | 5.37, 5.38 | | |
| 1 | 5.44, 5.38 | 4.49, 4.87 | 7.40, 7.40 | 6.14, 6.35 |
| 2 | 5.17, 5.34 | 4.22, 4.35 | 7.01, 7.44 | 5.95, 6.16 |
| 4 | 5.25, 5.49 | 4.15, 4.27 | 7.58, 8.16 | 6.35, 6.38 |
| 8 | | | 8.30, 8.76 | 6.69, 6.65 |

With norm 1, larger initial factors for the dimensions gained as much as norm 2. They were rejected, because `initialize_rows` would
have to know those hash buckets.

## Correlated dimensions

Each hash bucket takes a step as if it were alone, so `C` correlated dimensions move their field `C` times as far. With 32 dimensions,
variances of `1 / k³` and norm 8, training diverged. Inspection estimates `C` as the largest variance times the length, from the
products of pairs of rows, and the norm is `min(3, 8 / sqrt(C))`.

That was enough for one shard, but not for the merge, which also takes each hash bucket's curvature for independent. So a contribution
multiplies the curvature of these hash buckets by `(3 / norm)² / 2`, which is about `C / 14`, if that exceeds 1. Measured on 600,000
rows with 256 dimensions and variances of `1 / k³`:

| | `fm`, 1, 16 and 64 shards | `deepfm` |
| --- | --- | --- |
| The norm alone | 5.52, 6.40, 10.32 | Diverged |
| **With the curvature** | 5.49, 5.78, 6.05 | 4.15, 4.39, 4.27 |
| A norm that falls with `C` to the power 1/4, and twice the curvature | 5.13, 5.52, 5.40 | 4.04, 4.25, 4.11 |

The last row was up to 0.2 worse with 128 dimensions and variances of `1 / k`, and was not taken. 256 copies of one dimension are still
the worst case: `deepfm` no longer diverges on 16 shards of 60,000 rows, but its mean error is 0.045, against 0.009 on one. Rotating to
principal components would remove the correlation. It needs an eigendecomposition with the same bits on all CPUs, and a matrix product per row.

[Model quality](../docs/quality.md#vectors) has the final comparison, on two seeds that informed none of these choices.

## Checks

Logits are compared with a NumPy computation, training with that of the equivalent categorical field, and the digests for generic, AVX2 and AVX-512 code with each other.
Without vectors, a task takes 1.01 (`deepfm`) and 1.02 (`fm`) times as long as before, as the median of five alternating pairs of
`benchmarks.deepfm.task_time`. The pairs ranged from 0.89 to 1.39 on a busy machine, so a few percent would not show.
No job with vectors has run on arm64. One experiment seemed to show that the scale has no effect, because all its runs shared the
cached inspection of one file.
