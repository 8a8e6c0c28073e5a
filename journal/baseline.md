# The baseline

The baseline is the first whole version: commit `a390f21427e26d983234958b917aa080e63f4434`.
Later versions are measured against it with `benchmarks/main_job.py`.

It already has write-once objects, manifests, shards that are independent of workers, both
exchange levels, hedged requests and log prefetch. Contributions and deltas are sparse float32,
and the merge rule is an untuned saturation rule.

Measured once each on a 32-core AMD EPYC (Zen 5) machine with the emulator's default settings and
3,008 MB workers. Dollars are computed at list prices.

| Job | Time | PUT | GET | Bill | Peak worker memory | Holdout |
| --- | --- | --- | --- | --- | --- | --- |
| Real Criteo sample, 60,532 rows, 8 shards, 12 rounds | 13.1 s | 275 | 2,819 | $0.0079 | | log loss 0.4710 |
| 8M generated rows, 50M parameters, 8 shards, 12 rounds | 54.2 s | 267 | 3,751 | $0.0296 | 1,177 MB | normalized entropy 0.934 |
| 3M generated rows, 0.4M parameters, 300 shards, 6 rounds | 43.5 s | 9,286 | 169,345 | $0.7125 | 229 MB | normalized entropy 1.015 |

The 300-worker job is limited by the machine, which has a sixteenth of the fleet's CPU. Its model
is worse than the base rate and predicts half of the click rate: the untuned rule is unstable
with 1,700 rows per shard and round.
