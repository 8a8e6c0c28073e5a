# The commit beside the next round, and a narrower grid

## Problem

The main job took 43 to 53 s and $0.83 to $1.01 on 300 workers, against a limit of $0.70. For gzip, a
round cost 2.95 s ($0.043) and $0.019 of requests. The median worker worked for 0.96 s of it. Of the
29,000 GETs of a round, the grid required 18,000. Dollars are computed at list prices.

The spans of a full-size run (measured) excluded one suspect. CRC-32 puts 7 to 11 contributions into
each of 32 buckets, and an upload took 0.21 to 0.23 s at any of these loads. Slow uploads followed the
worker instead: on a few machines, which also served logs, they took 0.5 to 0.8 s in the mean round.

## Each change by itself

Simulated with `benchmarks/simulate_job.py`: seconds and dollars of a round, one figure per seed.

| Change | Fleet | Before | After |
| --- | --- | --- | --- |
| The commit overlaps the next round | 300 × 3,008 MB | 2.19, 2.29 s; $0.0493, 0.0509 | 2.11, 2.14 s; $0.0481, 0.0485 |
| | 16 × 3,008 MB | 0.96, 0.94, 0.99 s | 0.88, 0.88, 0.90 s |
| 13 slice groups and 17 shard groups, not 18 and 16 | 300 × 3,008 MB | 25,400, 25,000 GETs; $0.0481, 0.0485 | 21,200, 21,100 GETs; $0.0463, 0.0463 |
| Two levels above 32 shards, not 48 | 48 × 1,024 MB | 6.7 s, $0.0101 | 7.3 s, $0.0092 |
| Polls scale with 1/√memory | 24 × 768 MB, CPU speeds ±15% | $0.00831, 0.00860, 0.00856 | $0.00815, 0.00843, 0.00840 |
| | The same with equal speeds | $0.00755, 0.00754, 0.00756 | $0.00752, 0.00753, 0.00760 |

Two further gains are computed, not timed:

- No set-aside rows are stored for the empty tasks of a pilot round, or for the last round of a worker
  with one shard. That saves 600 PUTs ($0.003) at 300 workers, and a 64 MB upload (0.8 s) in a job of
  one shard and 400,000 rows. A worker that is lost between these two rounds costs one task's input.
- The only shard of a job keeps its contribution and its evaluation in memory: 40 MB (0.5 s) in that
  job. It still reads its delta back, so that no manifest names a slice that nobody has read.

Ten rounds instead of twelve gain more than all of these together: see `pilot-round.md`.

## The commit

Workers waited 0.12 s a round for the manifest (measured), and the committer read its deltas only
after its two PUTs, so it was last in every simulated round. `shorter-rounds.md` had found no gain in
applying deltas before the manifest, probably because that left the committer's delay in place.

| Option | Verdict |
| --- | --- |
| The committer reads its deltas during the commit | Not built. The other workers still wait |
| The commit reads all slices, beside the bundle step | Not built. 300 GETs take one worker about 0.5 s, and more in a larger fleet |
| The round stays open, and only the next training starts early | Not built. Two paths to a contribution, and a replica that may have to go back |
| **Every worker derives the manifest from the deltas** | It removes the commit task, its 18 reads, and one of two GETs per worker |

A manifest's digest covers neither its time nor its generation, so all workers derive the same one. A
worker stores no output until it has read that digest from the backup, or written it. If another digest
counts, which needs a model that is not deterministic and a restarted round, the worker exits. A replay
does not overlap, because it finds the rounds after its last one in the store.

## The grid

A slice group costs two GETs per shard and round, and a shard group one. Fewer groups give fewer and
longer partial sums. One seed each, at 300 workers and before the change of the commit:

| Slice groups × shard groups, copies of a bundle | Round | GETs | Dollars |
| --- | --- | --- | --- |
| 18 × 16, 4 | 2.19 s | 25,300 | 0.0493 |
| 12 × 16, 5 | 2.15 s | 20,900 | 0.0464 |
| 12 × 24, 5 | 2.15 s | 23,700 | 0.0481 |
| 10 × 20, 6 | 2.17 s | 21,100 | 0.0469 |
| 8 × 24, 8 | 2.40 s | 22,500 | 0.0508 |
| 8 × 16, 4 | 2.80 s | 18,800 | 0.0547 |

√(N/2) × √N is the nearest simple formula. It requires 15,300 GETs and 875 PUTs a round, or $0.0105. With
workers of 1,024 MB, the best two-level grid costs 7% more than one level at 24 shards, the same at 32,
and 10% less at 48. Dense models were not simulated; from 33 to 48 shards they now move more bytes.

## Estimated and not built

| Idea | Gain in ten rounds | Why not |
| --- | --- | --- |
| Set-aside rows of three rounds in one object | $0.010 | A killed worker would add 2 to 7 s of reading to the evaluation |
| Set-aside rows carried forward in the contributions | $0.012 | A second way to store them, outside the contribution's digest |
| Applying each bundle as it arrives | 0.7 s, $0.010 | The replica would hold parts of two versions, and a restarted round would reload it |
| A pilot round without the other shards' empty tasks | 0.5 s, $0.02 | A second topology, and an exception to the first promise |
| Starting the fleet after the pilot's worker | None for gzip, $0.03 for text | The launch tree takes about as long as the pilot on gzip, so the delay would have to be predicted |
