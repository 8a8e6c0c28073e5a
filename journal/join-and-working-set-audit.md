# An audit of the join, working sets and checkpoints

I am a model that wrote none of this code. I listed the promises about the code since ab09e7bd, recorded what clients received under
faults, and compared the two. DuckDB gave the expected labels and counts, and `reference` the digests. The code was that of 6771de4a
to fc7ff128, on which the last two chains ran.
Figures are measured on real processes on three loaded cores, unless they are labelled as simulated.

The main workload is a chain with the join, two heads, working sets, checkpoints and a registry. Its streams are Parquet, gzip JSON
and CSV, with 3% duplicates, 5% late records, and events on both ends of their windows. It ran on MinIO with lifetimes of 40 or 90 s,
2% of 503s and 1% of lost responses. Workers were killed, paused and cut off, and the store had outages. Most nights also lost all
workers together with an answer of the join, a retained input, a slice or a bucket. Readers, `verify`, `prune` and exports ran meanwhile.

## Promises and results

| Promise | Workload | Result |
| --- | --- | --- |
| A run equals `reference`, also with another shard count than its base | 26 nights in 6 chains, with 1 to 36 shards, cancellations, killed clients and rollbacks | Held |
| Lost objects of a version are computed again | The same nights | Held, after one needless stall: finding 1 |
| Labels equal those of DuckDB, and each head trains on a row once | The same nights, with missed nights and compactions. I compared each head's numbers of rows and positives | Off by one positive in 6 nights: finding 2 |
| Readers get whole versions in order, and the served model exports whole | 262 responses of `iterate_versions`, 412 of `status` and 212 exports, among 236,000 store requests | Held. Versions between checkpoints had the bytes of `reference` |
| A join that is too large for the client is as exact | Two nights with 18M and 20M impressions and over 4M clicks under `chaos`, without a patched constant | Held |
| The join works with every format and model type | 8 runs under `chaos` with a deleted output: `fm`, `linear`, `dcn`, label columns, two shuffled epochs, a holdout fraction and a restart. Without faults, a scheduled night on 12M impressions and a shuffle of 331 MiB | Held |
| A sharded export is replaced atomically, and `serving_values` equals the column | Two nights with 320M parameters under `chaos`, then 18 predictions during 9 concurrent exports, of which 5 were killed | Held, with the predictions of the export of `reference` |
| A missing hour of events fails the run, and the gate checks each head | 9 damaged nights | 3 passed the gate: findings 3 and 4 |
| `registry.late_rows`, `keep_count` and `--no-promote` act as documented | The chains, and one with `keep_count = 1`, a promoted trial and a rollback | Held |
| The five promises, simulated | 1,245 new seeds from 200000. 285 of them forced a real job with the join, checkpoints and packed slices | One violation: finding 6 |

## Findings

All seven are fixed, and their scenarios pass.

1. **A deleted answer of the join stalled a run,** with a reason that blamed the lifetime. Each cursor that read ahead waited 4.5 s for
   it in turn, about 30 s in all. Now only the first one waits.
2. **A later night used the wrong duplicate.** A record in an already listed file superseded a late one with a lower time, even if no
   head had trained on that id. That changed about one label in 20,000. The preference now ends where the trained times end.
3. **The gate passed a night without 70% of its conversions.** The holdout never has closed conversions, so that head had no check of
   its calibration. Its training rate is now compared with that of the incumbent.
4. **The gate passed a night with a tenth of its new impressions.** The row count included the day that had matured for the
   conversion head, so it could not fall below half.
5. **A resumed run waited for its own frozen worker** as if it were another job (simulated, seeds 2056 and 3405). The checker was right.
   [The bug's entry](bugs/queue-time-counts-toward-stall.md) has the fix.
6. **A worker began committed rounds again after a replay of the join** (simulated). It searched the latest commit only if its open
   round directly followed the replay, and a concurrent poll had skipped that round. The model was right.
7. **A detached run stalled after its watchdog died between a restart's record and its invocations** (simulated, seed 10907 with
   working sets). A restart now stores a marker after its invocations, and a first one without it is repeated once. My first attempt
   only skipped the watchdog's check of the timeout, and the run still stalled, since a second restart gets no further time.

I fixed 1, 5, 6 and 7 myself, so no independent check covers those fixes.

## The changed fault tests

- The random histories had lost the relayed keys, which now need over 900 shards, and never packed a slice. They now draw both.
- `test_random_chains.py` no longer deletes a row in a day with late rows, and accepts repeated hours after a refusal. In return it
  exempts no late row. Its earlier version passes too, with `late_rows = "skip"`.
- The checker skips a reader's bytes between checkpoints for a real job whose reference fails, since nothing else knows them.
- The other tests and rules are as strict as before. Those on pruning, replays and the second bucket's outage are stricter.

## My errors

- My first oracle expected unpacked checkpoints, no holdout records in `duplicate_row_count`, and only new rows in `row_count`.
- I forced the paths for large inputs onto 18 MB and shuffled it in 4,096 blocks under `chaos`. Its first round outlasted lifetimes of
  60 s in two attempts. That case needs the patched constants, and I did not find its cause. An unpatched shuffle of 331 MiB of JSON is slow
  too, with 79 s of CPU for 1M rows, but takes 67 s without the join.

## Not checked

- Which rows a head trained on, beyond those counts. In the second large night, only the conversion head's count had an oracle,
  and the night with `late_rows = "skip"` had none.
- The loss of the first bucket, `late_rows = "train"`, and sharded exports to S3.
- More than 3 real workers, more than 320M parameters, the quality of models, and AWS.
