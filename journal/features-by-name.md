# Features by name

## Problem

A field's index was part of its hashes, so adding, dropping or reordering a column would have scrambled the model.
Release 0.1.0 refused such a warm start, and the user had to discard the chain.

## Options

Hashing the name needs no state, but changes every hash of a 0.1.0 model. So each field has a stored integer key
instead, which is its index in a fresh job. The spec counts the keys that its chain has used, so a new field never
inherits the weights of a dropped one. A network has weights for each position, so its fields are put into the
base's order, and any other change is refused.

## Adding a feature on night 8

`benchmarks/added_feature.py` trains seven nights of 100,000 generated rows with 13 fields on 2 shards. The table has
the change of night 8's holdout log loss from not adding the feature, for seeds 0 and 1 (measured).

| Added feature | `fm` | `linear` | `fm` with a nine times larger table, seed 0 |
| --- | --- | --- | --- |
| C7, from the generator's truth | -0.27%, -0.27% | -0.16%, -0.22% | -0.30% |
| C2, from the generator's truth | +0.05%, +0.05% | +0.01%, +0.04% | +0.05% |
| Noise with 10 values | +0.06%, +0.02% | +0.02%, +0.02% | +0.07% |
| Noise with 1,000 values | +0.34%, +0.22% | +0.20%, +0.16% | +0.34% |
| Noise with unique values | +0.01%, +0.05% | +0.03%, +0.07% | -0.03% |
| C2 without a warm start, as 0.1.0 required | +2.53%, +2.45% | +1.07%, +1.12% | +2.64% |

So a feature without new information is not free. The first guess was that its values collide with trained hash
buckets, but the larger table changes nothing. The likely cause is the variance of new weights that are fitted with
full steps to 100 rows each.

### Remedies

Each remedy below changed the step sizes of `fm` on night 8 only, for all hash buckets. A larger prior shortens mainly
the steps of hash buckets with small accumulators. The figures are for seeds 2 and 3 on 1 shard, relative to the
unchanged learner without the feature (measured).

| Remedy | Noise with 1,000 values | C7 | No added feature |
| --- | --- | --- | --- |
| None | +0.23%, +0.23% | -0.28%, -0.18% | 0 |
| The step sizes of the job without the feature | +0.25%, +0.25% | -0.27%, -0.17% | 0 |
| Linear prior plus 30 | +0.16%, +0.14% | -0.28%, -0.19% | +0.01%, 0.00% |
| Factor prior plus 3 | +0.18%, +0.19% | -0.28%, -0.17% | 0.00%, +0.01% |
| Both priors | +0.11%, +0.10% | -0.28%, -0.19% | +0.01%, +0.01% |

So the defaults that depend on the field count are not the cause. Larger priors halve the loss and keep the gain of C7.
They are not adopted yet, because the evidence is two seeds of one workload at one size, and the spec would have to
store the priors so that existing runs keep their results. Zero initial factors have not been tried.
