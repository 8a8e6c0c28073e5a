# Schedules, warm starts and promotion

## Where a schedule lives

The problem: a nightly job must start with no client, on AWS and on the emulator, and an event can be delivered twice.

| Option | Outcome |
| --- | --- |
| One EventBridge schedule per job, with the job in its input | Not built. The emulator would need a cron implementation, each edit is a stack update, and late logs get only the platform's retries |
| A record in the store, checked by the watchdog's periodic event | Chosen. One code path, and retries follow from the next event. It adds two LISTs to each event: $0.43 a month at one event a minute (computed at list prices) |

"Trains once" first looked like a deterministic run id, with the write-once spec as the arbiter. But two submissions would then upload local inputs to the same keys, and the loser's late upload could overwrite what the winner's spec froze, or outlive its sweep. So each submission stores a spec under its own id, and one write-once record per date picks the winner. Anyone can activate the winner, which covers a crash between the two steps.

## Warm start

Copying the base into the new run as version 0 would cost a PUT per slice and a new case in the protocol. A wrapper of `Model` that supplies version 0 needs neither, and serves the reference run too. The base is always a run's last version, which `prune` never deletes, so there is no reference counting.

Two things were not obvious. The bias is a function of the input's positive rate and is in no slice, so a warm run must adopt the base's rate, or version 0 would not be the base. And "the latest promoted model" is the wrong base for a repeated night, which would then train on the same rows twice; it is the latest of an earlier date.

Measured holdout log loss (synthetic logs, 30,000 rows a night, 8,000 holdout rows, click rate 0.2, 2 shards, 6 rounds, 400,000 parameters; deterministic, one seed):

| Night | Cold | Warm |
| --- | --- | --- |
| 2 | 0.4839 | 0.4784 |
| 3 | 0.4832 | 0.4753 |
| 4 | 0.4889 | 0.4821 |

The wrapper has one cost: a replacement worker loads the base before it loads the current version, one model download more than necessary.

## The gate

The fourth night of the same series, with corrupted labels (measured; NE is normalized entropy, and the clean night has a holdout NE of 0.954):

| Labels | In | Holdout NE | Other failed checks |
| --- | --- | --- | --- |
| shuffled | training | **0.977, passes** | training NE 1.035; loss 1.016 times the incumbent's |
| shuffled | holdout | 1.080 | incumbent's AUC 0.49 |
| shuffled | both | 1.039 | training NE 1.035; incumbent's AUC 0.49 |
| flipped | training | 2.961 | training NE 1.027; calibration 3.9; loss 3.08 times |
| flipped | holdout | 2.986 | calibration 4.0; incumbent's AUC 0.36 and calibration 4.2 |
| flipped | both | 1.006 | training NE 1.027; incumbent's AUC 0.36 and calibration 4.2 |
| zeroed | training | 2.169 | training NE undefined; calibration 40; loss 2.26 times |
| zeroed | holdout or both | undefined | the holdout lacks a class |

Absolute bounds on the holdout alone would promote the first row: a warm model stays better than a constant after a night of noise. A comparison of losses alone would promote all of "both": there the candidate beats the incumbent, because it fits the wrong labels. Hence the incumbent also judges the holdout.

Comparing with the incumbent's stored loss was rejected: the same model family moves from 0.475 to 0.482 between two clean nights, 1.4%, about as much as the 1.6% that shuffled training labels cost. Scoring the incumbent inside the run would need a second replica in every worker, and would be out of date if another run were promoted meanwhile. So one invocation scores both on a bounded sample, and the run's sweep waits for the outcome.

## Racing promotions

"Read the latest entry, evaluate, create the next number" is not enough when two callers promote the same run. One can reject it against model N while the other accepts it against N + 1. So each verdict is a write-once record that names its incumbent, and all callers follow the same chain of verdicts.

## A result that arrives after a cancellation

The problem: a committed `result.json` outranked the control log. With its PUT held back by a proxy, `cancel` and `prune --abandon` reported success, and the run then became `succeeded` and was promoted. The two facts were in two keys, and the store orders writes only within one key.

| Option | Outcome |
| --- | --- |
| Let a cancellation outrank the result when reading | Rejected. The result can land between the canceller's check and its write, and a reader in that window promotes a run that is then reported as cancelled |
| `cancel` occupies the result's key with a fence, and a resumed run uses the next key | Designed first, because it adds no request to a normal run. Rejected: whatever delays the result's PUT then delays `cancel` too, and the result would have no fixed key |
| `succeeded` is a control record, which competes with `cancelled` for one epoch | Chosen. It adds one control record at the end of a run |

The holder of worker index 0 appends the record. If every worker did, one of them could see the record before the result and exit, and worker 0 would skip its sweep. If that worker dies in between, its replacement, the watchdog or `resume` appends it, and the run shows as `running` until then. `status` stays read-only.

Release 0.1.0 wrote no such record, so a control record says whether it takes part in the decision. The flag is in the control record and not in the spec, so that an old run gains the protection as soon as this release cancels or resumes it. One window remains, for a run that is in progress during the upgrade: a reader can see its result just before the first new record lands.

## Comparing models with different features

The problem: the gate skipped the comparison whenever the feature columns or the kernel version differed, and so promoted a model with AUC 0.658 over one with 0.741. Deleting the first registry entry had the same effect, because the registry then looked empty.

The first guess was to score the incumbent on the candidate's parsed rows. That cannot work: staged parts hold only the candidate's hashes, and a hash depends on the column's position. So the holdout's files are parsed once for each model. Rows are selected by their index in the file, because batch sizes depend on the row width. A compressed file has no random access, so at most about 8 million rows are parsed, and about 256 MB of them are kept. With equal features, the gate still reads the workers' chunks, which sample a large holdout more evenly.

When the incumbent cannot be scored, comparing with the last readable model was rejected: it can promote a regression against the model that is being served. The gate refuses, and `registry.require_comparison = false` overrides that. The override never discards a comparison that is possible, so leaving it set costs less than it might.

The kernel version was doing two jobs. The workers of one run must agree on the arithmetic, but a warm start and a comparison only read stored parameters. They now check a separate layout version, and the comparison also checks the loaded model against its digest.

## Damaged registry entries

The problem: the last entry was found by a galloping search, which stops at a gap. Deleting entry 2 of 4 made the registry serve model 1, and the next night took number 2 again. A corrupt entry blocked every later promotion.

| Option | Outcome |
| --- | --- |
| List the entries | Needed, and not enough: it cannot see that the newest entry is gone |
| Rebuild the numbers from the runs' promotion outcomes | One GET per run of the job on every lookup, and an entry would depend on its run for ever. Used only while the newest entry has no backup, as in a registry of release 0.1.0 |
| A write-once backup of each entry under another prefix | Chosen. One more PUT per promotion, and two LISTs per lookup |

The conditional write of the entry still decides a race. A deletion reopens that key, so a writer first checks that no listing has the number.

## Sampling noise in the comparison

With `benchmarks.order.nights --seed 2513`, the gate refused one of 14 healthy nights: its loss ratio on 100,000 rows was 1.0024 against the bound of 1.002, while on the true probabilities it was 1.001 (measured).

| Option | Verdict |
| --- | --- |
| A higher bound | It would also admit real regressions on a large holdout, which has no noise |
| Two standard errors, without a limit | A holdout of a few hundred rows would admit a clearly worse model |
| **Two standard errors, up to 0.003** | All 14 nights are promoted |

The standard error comes from the paired losses of 16 interleaved groups of rows, so it works for every model type through `evaluate_shard`.
