# Versions as a checkpoint plus retained merge inputs

## Problem

Every round stored every slice. For the fortnight job (`deepfm`, 1B parameters, 64 shards, 128 rounds), that is 7 GB a version,
896 GB or $0.64 a day, and 1.4 s of upload in each round (projected, at list prices). The whole job should cost $0.65 to $2.

## Options

| What a version stores | Fortnight job, projected | Verdict |
| --- | --- | --- |
| All slices | 896 GB | Remains as the interval 1, which small slices and the specs of earlier releases have |
| The deltas | A PUT per owner and round, $0.04 | They lack the optimizer state, so they cannot restore an owner |
| The merges' inputs | 0.23 GB a round, which is uploaded anyway | Chosen |

The 0.23 GB are the sizes that `benchmarks.working_sets.step_costs` measures: 48 partial sums of 3.3 MB, and 71 MB of requests.

| Interval | Checkpoints | All versions, projected with dense checkpoints | A day at list prices |
| --- | --- | --- | --- |
| 12 | 12 | 111 GB | $0.079 |
| 32 | 5 | 63 GB | $0.045 |
| 43 | 4 | 57 GB | $0.040 |
| 64 | 3 | 50 GB | $0.036 |

The first limit, 6 s of repeated merges, gave the interval 64. Its storage is hardly cheaper, so the limit is now 3.5 s. That gives 43 with the
emulator's CPU, and 32 with the planner's factor for Lambda. Large slices now have a [longer limit](round-roofline.md#checkpoints).

- **Retained inputs have keys under `versions/`.** Garbage collection, the final sweep and `prune` then needed almost no new rule.
- **Version 1 is a checkpoint.** Otherwise the first versions would depend on a warm start's base, which retention may delete.
- **A slice's digest covers only its delta** between checkpoints. The manifest's hash of the contributions identifies the inputs.
- **A replay covers all rounds from the damaged one to the needed version.** Single rounds would take a launch each after the loss of a bucket.

## An owner dies just before a checkpoint

| Run | Interval | Usual round | That round |
| --- | --- | --- | --- |
| Simulated, 64 shards with the sizes of `benchmarks.working_sets.fortnight` | 43 | 3.7 s | 12.3 s |
| Measured once, `python -m benchmarks.checkpoints recovery --round-count 33` | 32 | 2.6 s | 14.1 s |

The measured run has 2 shards with the fortnight job's slice size and rows per shard, on 3 cores of a busy machine. It ended with the digest of the
run without a fault, whose slowest round took 4.1 s. Its 33 versions took 642 MB, instead of a computed 7.2 GB.

## Another shard count

An owner downloads the overlapping slices of the base whole, because a checksum covers a whole section. Checksums of blocks would allow ranged reads,
but the models of earlier releases lack them. The planner adds one slice of the base to the memory instead.

## The registry's copy

Both copies of 10B parameters are 70 GB down and 140 GB up: 45 minutes on one function's link (projected). A copy within the store verifies nothing,
and neither the emulator nor buckets on different servers offer it. So the gate invokes the function for each 256 MiB. Two nights of 400M parameters on
6 and then 5 shards passed the gate and `verify` that way on real processes. Larger models were not run.

## Errors

- **The random histories hardly ever replayed a round.** 1,200 of them, with raised probabilities of damage, missed that every replay
  with working sets stalled: a size in the manifest depended on whether the round had pulled its rows. A scripted test found it. Of 27 sampled histories with a fault on
  `versions/`, none had a replay, because only a new worker reads a version. `benchmarks.simulate_faults --version-damage` kills all workers after the damage,
  and 50 of its first 240 histories replayed.
- **Two of those started a replay of an uncommitted round.** The restoration in the background read a version that its worker had only derived. It now waits for the commit.
- **Re-slicing first assumed even slices.** The dense layers' slices end at whole matrices, so it uses each exchange's partition.
- **Type `torch` cannot repeat a merge elsewhere,** because its delta has the writer's header. It keeps the interval 1.

A model that tested large tables saw 34 GB of unpacked checkpoints for 1.5M rows, with 1B parameters on 6 shards. That is the rule of `_pack_state`:
if every version is a checkpoint, only the last is packed, and `plan` quotes that storage. It was left as a matter of cost.
