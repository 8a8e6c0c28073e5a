# The client at full size

## The problem

On 29,500 files, the fortnight job's inspection took 45 s, and its `export` 31 to 44 s. Neither is billed, but the inspection counts
toward the deadline, and the planner then buys a wider fleet. The aim was 12 s for each. All figures are measured.

## Inspection

`plan` on 100M raw impressions in 28,630 files, with the emulator's latency and one bucket, on six cores of a machine at a load of about 45.
One run each, with a sampling profiler attached:

| Step | Commit 4f0fb5a4, s | Footers in six processes, s |
| --- | --- | --- |
| Imports and listing | 3.3 | 4.0 |
| The footers, for the bounds of `data.time` | 30.2 | 9.2 |
| Samples of the rows and events | 6.6 | 6.8 |
| The planner | 1.1 | 0.9 |
| All | 41.2 | 20.8 |

A footer took a millisecond, of which about 0.4 ms held the GIL, half in the request and half in pyarrow's objects. The options were:

| Option | Result |
| --- | --- |
| Overlap the downloads with the decoding, in one process | The GIL alone needs about 11 s (projected). Not built |
| Read only a sample of the footers, and order the other files by their paths | About 9 s in all (projected). Rejected: ranges, chains, the mixing of periods and the check for lost events all use exact bounds |
| **Groups of files in up to eight processes, each with its own connections** | The same bounds. It needs three cores and 2,100 files |

**The aim is missed.** One bucket answers 5,500 requests a second, so 29,500 footers take 5.4 s at best. Only a client that reads no footer can
go far below that, which needs the join to commit the bounds instead.

On a client machine of eight cores with 5,000 full-size files, the inspection took 42 s at commit 4f0fb5a4, and 24 to 33 s in three later runs, which
also fit the model of sampling rates. Other tenants slowed that machine. A profile beside a running join shows a chain of steps that each wait for the
store: the listing (4 s), the footers (5 s), the join's samples (6 s), the rows' samples (11 s), the holdout (3 s), the rate model (4 s) and the
planner (6 s). The listing and the planner aside, several of them could overlap, which was not tried.

## Export

A `deepfm` of a billion parameters in 16 slices, whose export has 1.9 GB. The commits alternated three times, at a load of 40 to 70, and wrote equal files.

| Version | Seconds | Peak memory |
| --- | --- | --- |
| Commit 4f0fb5a4 | 23.2, 21.7, 20.3 | 2.3 GB |
| Downloads, checksums and the writes of shards overlap | 13.1, one run | 2.2 GB |
| **And several slices are decoded at once, each only once** | 13.3, 8.8, 8.9 | 3.0 GB |

The first version decoded every slice twice, for its rows and for its checksum, and did nothing else meanwhile.

## What stands in the way

On a quiet client, the full-size inspection takes 14 s. With 60M rows and no tuning, `plan` takes 9 s: imports 1.2, listing and footers 1.0, the join's samples 1.1,
the rows' samples 3.2, the holdout 0.9, the rate model 1.2 and the planner 0.3 (one run, at a load of 30). No function has over an eighth of the profile. Each step needs the
result of the one before it, except that the holdout and the rate model could overlap, for 0.9 s. That was not built.
