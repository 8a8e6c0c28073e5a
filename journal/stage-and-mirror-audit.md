# An audit of the restart, the mirror and the chain's record

I am a model that wrote none of this code. I listed the promises about the code since a154f47, recorded what clients received under
faults, and compared the two. The code was that of 671d2f0a, and later that of be9589c8. Later fixes are not covered.
Figures are measured on real processes of one loaded machine, unless they are labelled as simulated.

## Promises and results

| Promise | Workload and faults | Result |
| --- | --- | --- |
| A restarted run equals `reference`, counts each row once, and yields versions 1 to R and R + 2 to 2R + 1 | 4 runs on 1.15M wholly or partly label-sorted rows (300 MB), 2 of them warm starts. `chaos`, lifetimes of 25 s, client and fleet killed at versions R and R + 2. Two were cancelled and pruned. No constant was patched | Held, in 390 status responses. `verify` and the registry's export passed |
| The registry keeps its numbers and models if any one bucket is lost | 7 chains on MinIO with 2 or 3 buckets: 62 nights, 44 emptied or restored buckets, some from a snapshot during a run, 47 killed clients, 14 rollbacks, and 2% each of 503s and lost responses | Held. The entries were equal after each loss, and each finished night had the served model as its base and the digest of `reference` |
| Model numbers never decrease, and the served model exports whole | 1,947 concurrent listings and exports in 4 of those chains, also while buckets were replaced | Held, without an error |
| A chain with `train_range` and `label_delay_seconds` trains each row once | The same nights, with missed nights, late files and compactions. An independent set of row ids gave the expected count | Violated in 3 nights: finding 1 |
| `--output` writes only a promoted model | The same nights, of which the gate refused 9 | Held |
| A queued run waits, and is overdue only without an attached client | An attached, a detached and a killed client, 80 s behind another job, with a timeout of 20 s | Held. All had the digest of `reference` |
| A run raises a planned memory size | 4 detached runs under `chaos`, 2 with the larger fleet killed. The planner was patched to choose 448 MB | Held. They ended with 1,024 MB, exact counts and the digest of `reference` |
| The five promises, simulated | Seeds 7310000 to 7310999, with 2.8M requests and 282 real jobs | No violation |
| The five promises, with the earlier checker of real histories | 3 histories, 9 runs, 99,000 requests | One violation: finding 5 |

## Findings

1. **A late file is never trained** if only refused or rolled-back nights have listed it, and the other files of its time are then
   compacted. The smallest case trained 10,000 of 10,333 rows, without a note. The base's record lacks the file, so it counts as a
   replacement. The guide stated this limit only for a file that no night has listed.
2. **A valid job is refused.** With `label_delay_seconds`, a `data.holdout` without the time column gives "the input is empty".
   The guide says that a holdout does not need that column.
3. **Recorded seeds have another workload.** The time column that `draw_job` adds changes the regression seeds 3006815, 5002028 and
   9031807, and 30 of the seeds 0 to 219. The three also pass with their original jobs. The tests turn the draws of stages off, but
   `simulate_faults --replay` adds stages to 6 of the 20 regression seeds.
4. **One test is weaker than necessary.** The test of a second bucket's outage accepts `overdue` for a timeout of 30 s, where the run is
   still `stalled`. With 120 or 300 s, `stalled` now comes about 180 s after the timeout (simulated), which is three watchdog checks.
   The random histories bound only the time until `overdue`, because their client then resumes.
5. **`iterate_versions(run, R + 1)` raises `InvalidJobError`** for a reader that continues after a cancellation at the last version.
   a154f47 has the same check. Three attempts to reproduce it with a restarting run failed.

The other changed tests and checker rules are as strict as before. `overdue` under mild faults is still a violation, its time bound is
that of the earlier `stalled`, and a new rule requires a control record for each reported stall.

## My errors

- I updated the checkout under running processes. Two nights stalled with an import error, and the first two memory runs made no
  progress for 120 s, probably while they compiled kernels. The next two raised their memory after 6 s.
- Two consecutive nights differed from my count by +1 and −1 row. My count excluded a row exactly at the cutoff minus the delay, and the
  product includes it. I did not look up that row.
- The concurrent readers of three chains lacked the platform file, and are not counted.

## Not checked

- The loss of a bucket while a run or a promotion is writing, concurrent promotions, and schedules.
- Which rows a night trained on. I compared only their count.
- A restart with more than 8 real workers, or on Parquet or compressed input.
- The keyed exchange outside the simulation, the quality of models, and AWS.

## Changes after the audit

- The label cutoff no longer applies to a holdout file without instants.
- The recorded seeds draw neither a time column nor `deepfm`, so they have their original jobs. Seeds 232 to 247 force each draw.
- Of those, seed 237 failed with "all 0 training rows have the label 0". A round that only counts labels dropped
  `excluded_row_count` but kept `OpenRows`, so its filtered count was negative, and it was taken for a trained round. It now drops both.
- The outage test asserts the exact state for each timeout. The guides state the stall's delay and the wider limit on late rows.
- [Row counts](chain-record.md#late-rows-and-copies) now reveal late rows after a rewrite, and the stall is [on time](bugs/second-bucket-outage-records-no-stall.md) again.
- `iterate_versions` now accepts the version after the last, and waits for the run's outcome.
