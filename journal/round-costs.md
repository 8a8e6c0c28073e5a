# The fixed cost of a round

## The problem

The first full-size fortnight run (64 shards, 128 rounds, two levels) cost $2.81. Its rows took 152 of 880 s. Dollars are
computed at list prices.

## The floor

For one task of 1.4M rows and one head, as with 36 shards and 100 rounds. CPU times are the measured minimum of eight calls.

| Part | Seconds |
| --- | --- |
| Training | 1.74 |
| Listing keys 0.05, encoding 0.15, merging 0.25, gathering 0.09, the working set 0.04 | 0.58 |
| 17 MB of updates, 3 MB of keys and 28 MB of rows, each up and down at 78 MB/s | 1.23 |
| The median latency of four requests | 0.14 |

These steps depend on each other, so one level has at least 1.95 s outside the rows, or 0.9 s at 64 shards and 128 rounds
(projected). Only parsing, listing keys and the download of the input can overlap with them.

## Shards and levels

Simulated with `benchmarks.round_levers --straggler-fraction 0` before the changes below: 1,769 MB, one head, functions and
requests of the training rounds only.

| Shards × rounds | Two levels | One level |
| --- | --- | --- |
| 64 × 128 | 394 s, $1.05 | 304 s, $1.16 |
| 64 × 64 | 350 s, $0.85 | 271 s, $0.84 |
| 48 × 64 | 448 s, $0.77 | 337 s, $0.69 |
| 40 × 64 | 519 s, $0.74 | 386 s, $0.63 |
| 32 × 64 | | 472 s, $0.58 |

Real barriers also wait for [stragglers](stragglers.md), so `deepfm` has one level up to 64 shards.

## Kept

| Change | Gain by itself |
| --- | --- |
| Deleted objects are billed for an hour | Changes the accounting, not what a provider charges. With 24 shards and small rounds, 78% of the written bytes are short-lived (measured) |
| The prefetch starts when training ends | A round of 32 × 100 takes 5.57 s instead of 5.91 s. Without any parsing it would take 5.24 s (simulated). Two rounds of rows are in memory instead of up to four |
| Slot sizes per slice | The slices with the dense layers had sized every slot. 24 shards with small rounds write 0.85 GB instead of 2.14 GB (measured). With the fortnight job's rounds, a projected tenth of the bytes |
| Set-aside rows stay in memory, with an upload every 15 s | 4 PUTs instead of 22, and no GET, with two shards and 12 rounds (measured). A death costs up to 15 s of reading in the evaluation |
| No heartbeat for a typical task below 3.5 s | Saves a PUT and two GETs per such task. No gain for tasks of 4 to 7 s, as in that job |
| The client polls one key, at 3% of the run's duration | Its 675 GETs fell to about 390 with one key (measured). The longer interval was not measured by itself |
| Narrow rows are encoded in transposed tiles | 6 ns per merged row and 16 ns per gathered row, instead of 22 (measured): 0.04 s a round |
| A dense checkpoint is not copied, and the heap is trimmed after a join | Not measured |

With 40 shards, 101 rounds, one level and the first five changes, the job cost $1.32 (measured once, with other changes too, on
other machines). A full round took 5.1 to 8.3 s, of which the median worker trained for 2.2 s. Its training no longer downloaded input.

## Not kept

| Attempt | Result |
| --- | --- |
| Start the prefetch after the contribution's upload, 0.2 s later | 5.82 s instead of 5.57 s (simulated). The download of the input barely fits into the barriers |
| List the keys during the barriers too | At most 0.13 s (simulated), and most workers did not have all rows in time. It needed 50 lines in the prefetcher |
| Poll at most 1 to 4 missing inputs, and start 2 to 8 reads after each success | Seven variants cost $0.721 to $0.736 against $0.722 (simulated). Polling is still at a flat optimum |
| Half as many owners as shards | At 36 × 100, saves $0.06 of requests and adds $0.10 of waiting (projected) |
| Send the responses in two parts, so that uploads and downloads overlap | Saves 0.5 s, which costs less than the added GETs (projected) |
| Upload a checkpoint during the next round | 9 of 880 s (measured). The commit would have to wait for another object. Not built |
| Half as many usage snapshots | About $0.01 at 300 workers, but a kill would hide twice as much. Rejected |

## The pilot

We expected 300 workers to wait for the pilot's rows. Simulated with `benchmarks.simulate_targets calder-300`, the median worker
writes its empty contribution after 3.6 s and the last worker after 4.1 s, because worker 0 starts a cold start earlier than most.
A later launch would therefore save at most 0.5 s, or $0.007. The pilot's real cost is its exchange: 1.5 s and a round's requests,
about $0.04. Worker 0 would need over 6 s to merge and upload all slices alone. After a join, the fleet is already running.
So the launch is unchanged. This rests on the planner's time for the pilot's rows, and was not measured with 300 workers.
