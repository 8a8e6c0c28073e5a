# The sampled fortnight job at full size

[The cost of the main job](main-job-cost.md) has the questions. Every figure is one measured run, and dollars are list prices.

## The machines

The streams (seed 20270201, 345 GB) were on 22 machines of 8 cores, which also ran the workers with AVX2 kernels. The run's buckets were in the memory
of 8 further machines, and later of 16. **Other tenants took half of a worker machine's busy time:** 50% at the median during the baseline and
57% during the sampled run, and 21% to 77% by machine. Most machines also lost their page cache, so logs were read from disks of about 200 MB/s. So the times are
far longer than those of earlier runs, in which the baseline took 883 to 1,031 s, and only the ratios carry over. The later runs also pay an assumed 20 ms for each new connection.

## The runs

| Commit | Join | Training | Command, s | Bill, $ | Outcome |
| --- | --- | --- | --- | --- | --- |
| 4f0fb5a4, deadline 900 s | The same workers | 36 × 1,769 MB, 96 rounds | 1,355 | 2.00 | The baseline |
| 52725e3f | 128 × 1,280 MB | | | 0.86 | Cancelled after 189 s in the join. A negative root in the monitor crashed 11 workers, and one ran out of memory |
| 8cfe8519 | 200 × 1,280 MB | 24 workers, 78 rounds | | 1.27 | Cancelled in round 7. The join took 204 s, where 40 were planned |
| 17d4eda3, `workers.count = 64` | 60 × 1,024 MB | 24 × 2,048 MB, 51 rounds | **876** | **1.11** | A join worker ran out of memory, and the join continued on 1,536 MB |

Both finished runs have the generator's counts: 5,000,000,000 rows, 50,012,197 duplicates, 138,521,761 clicks and 15,811,659 conversions. The sampled
one trained on 1,543,071,492 rows at a mean rate of 0.29, and made 421,000 GETs instead of 1,050,000.

## Quality

`python -m benchmarks.true_loss` on 2M rows of the next day, as a share of the baseline's improvement:

| Head | All rows | Worst segment | Calibration; the baseline's | Largest rise of a segment's calibration error |
| --- | --- | --- | --- | --- |
| Clicks | 99.67% | 99.3% | 0.996; 0.992 | 0.015 |
| Conversions | 100.3% | 99.9% | 0.994; 0.987 | 0.009 |

That passes the bar, but clicks have little margin, whereas smaller jobs had over 100%. By the holdout's drawn labels, which are noisier, the click loss is
0.118381 against 0.118324, or 99.4%. The deep gain was not measured, because no `fm` ran on these rows.

## Where the time went

`python -m benchmarks.phase_table` for commit 17d4eda3. The inspection took another 32 s.

| Output | Phases | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other or exited | The last worker's extra task time, s | Its extra sending, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join: keys | 1 | 110 | 157 | 254 | 55% | 4% | 5% | 37% | 150 | 0 |
| Join: replies, relays and answers | 3 | 23 | 31 | 40 | 34% | 5% | 64% | | 5 | 1 |
| Pulls | 4 | 4 | 6 | 8 | 1% | 7% | 31% | 61% | 0 | 0 |
| Contributions | 51 | 157 | 259 | 327 | 48% | 10% | 38% | 3% | 86 | 48 |
| Checkpoints | 3 | 11 | 20 | 31 | 15% | 54% | 32% | 0% | 3 | 15 |
| Merges and responses | 51 | 61 | 125 | 180 | 29% | 22% | 49% | 0% | 58 | 52 |
| Evaluation | 1 | 1 | 1 | 1 | 48% | 6% | 25% | 21% | 0 | 0 |
| **All** | 114 | **367** | **597** | **841** | 44% | 12% | 33% | 12% | 302 | 116 |

- The limit is 88 s for the 24 links that train to read the 165 GB of features, after about 8 s for 300 links to read the keys. The run took nine times as long.
- The long tail is 29% of the workers' time, and the time from the median to the last worker is 56%. Three indices were last in 43 of the 51 contributions.
  They could not leave their hosts, because each handover crashed its successor (see below).
- The baseline had 756, 1,043 and 1,307 s in the last row, and a tail of 20%.
- Small requests beside the run took 39 ms for a GET and 75 ms for a PUT at the median. The slowest 1% took 120 and 212 ms.

## What only these runs showed

1. **A wide join is billed for its slowest source.** On 200 workers, half of the keys were stored after 70 s and the last after 193 s. The owners then needed 4 s. Waiting and
   polling at that barrier cost $0.65 of $1.25, and 47 workers that only waited for a slow store were taken over, which loaded it further. The simulation on even hosts had
   predicted 39 s and $0.19. See [the join's cost](join-cost.md).
2. **A join worker of 1,024 MB ran out of memory** after takeovers, and the relaunch was taken for dead after 6.5 s.
3. **Every handover in the training crashed,** because a Boolean among the successor's durations failed the event's validation. The simulation had passed invocations as objects.

**Wrong guesses.** I took the stores' tunnels for the join's limit and doubled their number, which changed nothing. The disks of the log machines were the more likely cause. I also cancelled
the third run as stuck, a few seconds after its join had ended.

## A second set of machines

These runs have the same streams, the defaults and a deadline of 360 s. The workers and the logs, now in memory, were on 26 machines of 8 cores, and the
run's buckets on 10. The join ran in phases, so its workers exit at the first barrier. The baseline was not repeated here.

| Commit | Busy time lost to other tenants: median; range | Join | Training | Inspection; export, s | Command, s | Functions + requests + storage, $ | GETs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9a8063b7 | 11%; 1% to 44% | 99 × 1,024 MB | 28 × 1,792 MB, 54 rounds | 14; 14 | 411 | 0.385 + 0.198 + 0.033 = 0.616 | 331,000 |
| bf1ee921 | 21%; 1% to 73% | 197 × 1,024 MB | 28 × 1,769 MB, 70 rounds | 27; 19 | **468** | 0.496 + 0.242 + 0.034 = **0.772** | 386,000 |

Both have the generator's counts and trained on 1,543,073,929 rows. A repeat of the first was cancelled in its join, to leave time for the second.

| Rounds | Clicks: all rows; worst segment; calibration | Conversions: the same | Click loss by drawn labels |
| --- | --- | --- | --- |
| 54 | **99.49%**; 99.0%; 1.001 | 100.1%; 99.4%; 0.990 | 0.118386 |
| 70 | 100.21%; 99.8%; 0.995 | 100.25%; 99.4%; 0.994 | 0.118307 |

The first run missed the bar of 99.5%, so I raised the default rounds. The gain of 0.7% is four times what the runs in memory predicted, and 24 × 51 had 99.67%. So a part
of it is probably noise, and another seed must confirm it. The further rounds cost about $0.08. The rest of the rise came with the wider join and the busier machines.

| Output | Phases | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other or exited | The last worker's extra task time, s | Its extra sending, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join: keys | 1 | 38 | 53 | 65 | 50% | 16% | 1% | 33% | 37 | 2 |
| Join: replies | 1 | 25 | 30 | 44 | 12% | 0% | 63% | 25% | 0 | 0 |
| Join: relays | 1 | 5 | 7 | 10 | 4% | 6% | 55% | 36% | 0 | 0 |
| Join: answers | 1 | 0 | 1 | 2 | 12% | 15% | 33% | 40% | 0 | 0 |
| Pulls: requests | 2 | 4 | 5 | 6 | 0% | 3% | 21% | 76% | 0 | 0 |
| Pulls: rows | 2 | 1 | 1 | 1 | 2% | 21% | 72% | 5% | 0 | 0 |
| Contributions | 70 | 103 | 132 | 193 | 55% | 14% | 28% | 4% | 52 | 6 |
| Checkpoints | 3 | 9 | 11 | 12 | 18% | 69% | 12% | 0% | 0 | 2 |
| Merges and responses | 70 | 49 | 71 | 104 | 33% | 28% | 39% | 0% | 41 | 7 |
| Evaluation | 1 | 1 | 1 | 1 | 42% | 6% | 27% | 26% | 0 | 0 |
| **All, at bf1ee921** | 152 | **233** | **312** | **437** | 41% | 18% | 29% | 12% | 130 | 17 |
| All, at 9a8063b7 | | 231 | 310 | 394 | 44% | 16% | 27% | 13% | 124 | 23 |

- The long tail is 29% of the workers' time, and 21% at 9a8063b7. Two indices were last in 48 of the 70 contributions, so spares did not remove the slow hosts.
- With 28 links, the limit is about 84 s, and the run took 5.6 times as long.
- The join and the first round took 132 s. Join owners were billed $0.06 for reading and waiting for keys.
- Small requests beside the run took 37 ms for a GET and 56 ms for a PUT at the median. The slowest 1% took 113 and 170 ms.
- **The targets of 360 s and $0.45 are missed.** The planner projects about $0.43 for 54 rounds, so it underestimates this size.

## The unsampled results that these replace

This job joins 5 billion generated impressions with their [click and conversion streams](../docs/guides/streams.md), 344 GB in all, and trains a
`deepfm` of 1 billion parameters with two heads, under a deadline of 900 s. Each row is one measured run with cold workers on 32 machines.
The logs were in 20 buckets and the run in 21, most of them in memory. The command had no registry and wrote no export.

| Run | Commit | Workers | Whole command, s | Bill, $ | Slowest round, s | Click loss | Calibration of clicks; conversions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults, streams A | 4166192b | 36 × 1,769 MB | 883 | 1.35 | 19 | 0.110474 | 0.951; 0.979 |
| Defaults, streams B | 4166192b | 36 × 1,769 MB | 888 | 1.36 | 25 | 0.094305 | 1.011; 0.966 |
| Defaults, streams C | 4166192b | 36 × 1,769 MB | 915 | 1.44 | 16 | 0.113501 | 1.001; 1.004 |
| Defaults, streams D | 31017e55 | 40 × 1,769 MB | 723 | 1.26 | 11 | 0.091050 | 1.028; 1.008 |
| Streams D under faults | faf37766 | 40 × 1,769 MB | 855 | 1.56 | 23 | 0.091017 | 1.028; 1.008 |

Each set of streams has another seed, so only losses on the same streams are comparable. The runs on A, B and C took place at the same time as each
other and as the Calder runs, and those on D alone. The run under [seven machine faults](fortnight-runs.md#machine-faults)
had lifetimes of 240 s, and gave the digest of a fault-free run at its commit.

`python -m benchmarks.fortnight` has the same commands as [the Calder benchmark](../docs/results.md#repeating-the-calder-job), and its `generate` prints the true counts.

On one machine of 32 cores (AMD EPYC, Zen 3), a fifth of the impressions took 273, 276 and 280 s and cost $0.27, with 24 workers of 1,769 MB and 29 rounds. That was
measured at commit 22f6b05c with `python -m benchmarks.timeline`. The hardware's limit is 42 s, and [the journal](where-the-time-goes.md) has the commands and each phase.

## The test machines' own limit

The owners of the join waited 25 s for 345 MB each, which their links carry in 4.4 s. All 68 GB came from ten machines, whose traffic passes through tunnels
on their own cores. **Question for six machines:** how many bytes a second can one of them send, and does that depend on its cores? If it is near 300 MB/s, those
runs measured the test machines, which S3 does not resemble, and the next run needs its buckets on more of them.

Measured with plain TCP streams, at almost no steal time: a machine of 4 or 8 cores sends and receives about **800 MB/s in all**, and one of 2 cores about 500.
One thread of the tunnel is the limit. So the replies needed at least 9 s, and twice that from a machine that lost half of its time. A worker machine moved 17.6 GB during the
keys, or 22 s, where its workers' links need 13 s. Both phases were partly limited by the test machines. Later runs use twice as many machines with half the cores.

## A new seed, on more machines

Questions that one machine cannot answer:

1. Do the default rounds, which were raised on seed 20270201, pass the quality bar on a new seed? That needs 4f0fb5a4 on the same 5 billion rows.
2. What are the time and the bill against 4f0fb5a4 on the same machines, once their tunnels no longer limit the join?
3. Do the choice of hosts and the spares remove the slow hosts that real machines have?

The logs need 345 GB of memory, and a wide join about 15 GB/s. That takes 52 machines of 4 cores for the logs and the workers, 24 for the run's buckets, and one for the client.

The streams have the seed 20270302 and a click rate of 2.35%. Every finished run has the generator's counts: 5,000,000,000 rows, 50,012,200 duplicates, 117,710,554 clicks and
13,679,634 conversions. The deadline was 360 s, and 900 s for the baseline.

| Commit | Machines with buckets | Busy time lost by worker machines: median; worst | Rate | Join | Training | Inspection, s | Command, s | Functions + requests + storage, $ | GETs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4f0fb5a4 | 24 | 11%; 62% | 1 | The same workers | 36 × 96 rounds | 23 | 1,288 | 1.340 + 0.497 + 0.076 = 1.913 | 992,000 |
| ab6a192d | 24 | 11%; 67% | **0.5** | 300 × 1,024 MB | 32 × 74 | 24 | 546 | 0.745 + 0.334 + 0.034 = 1.113 | 537,000 |
| The same, with 24 shards and at most 100 workers | 17 | | 0.5 | 49 × 1,024 MB | Cancelled in round 3, after 229 s | | | 0.21 | 122,000 |
| The same, with the fix below | 17 | 6%; 70% | 0.25 | 100 × 1,280 MB | 24 × 66 | 23 | 427 | 0.365 + 0.174 + 0.023 = 0.562 | 290,000 |
| 27084712 | 17 | 4%; 66% | 0.25 | 137 × 1,280 MB | 24 × 66 | 21 | **411** | 0.383 + 0.163 + 0.023 = **0.569** | 259,000 |

The last two runs have the same digest. After the second run I removed the seven machines with buckets that had lost most time, two of them over 60%, because every worker needs
every bucket and S3 has no such bucket. One machine that took twice as long to compile ran workers only in the baseline. Both changes favor the later runs. Machines that served logs could not be removed.

| Rate | Clicks: all rows; worst segment; calibration; largest rise of a segment's calibration error | Conversions: the same |
| --- | --- | --- |
| The baseline | 100%; 100%; 0.966 | 100%; 100%; 1.014 |
| 0.5 | 100.83%; 100.4%; 0.977; 0.005 | 100.70%; 100.0%; 1.011; 0.006 |
| 0.25 | 100.37%; 99.8%; 0.967; 0.017 | 100.76%; 100.2%; 1.016; 0.013 |

So the default rounds pass the bar on a new seed. The deep gain was not measured. Later commits have changed the training on open rows, which are 5% of these.

### The new seed found a bug

The first run kept half of its negative rows, because it had no model of rates. Late rows lower the start of each file's time range by days, so interpolating in that range put all six samples at the
end of their files. They had 881 to 3,735 rows instead of 55,000, and 261 clicks where a fit needs 300. The earlier seed has more clicks, and probably passed that limit by little. The planner then bought
300 join workers and 32 shards to meet the deadline, which 204 cores could not run at full speed. The fix interpolates from the end of the earlier files, and never shortens a sample.

### Where the time went at 27084712

| Output | Phases | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other or exited | The last worker's extra task time, s | Its extra sending, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join: keys | 1 | 33 | 50 | 68 | 54% | 14% | 1% | 30% | 35 | 0 |
| Join: replies | 1 | 21 | 25 | 35 | 19% | 1% | 57% | 23% | 4 | 0 |
| Join: relays | 1 | 3 | 3 | 4 | 1% | 14% | 26% | 59% | 0 | 0 |
| Join: answers | 1 | 0 | 1 | 2 | 30% | 16% | 20% | 34% | 1 | 0 |
| Pulls: requests | 2 | 3 | 5 | 7 | 0% | 3% | 29% | 69% | 0 | 0 |
| Pulls: rows | 2 | 0 | 1 | 1 | 3% | 28% | 64% | 5% | 0 | 0 |
| Contributions | 66 | 109 | 137 | 184 | 58% | 12% | 26% | 3% | 45 | 3 |
| Checkpoints | 2 | 3 | 4 | 4 | 36% | 49% | 15% | 0% | 1 | 0 |
| Merges and responses | 66 | 52 | 64 | 80 | 38% | 32% | 31% | 0% | 17 | 4 |
| Evaluation | 1 | 1 | 1 | 1 | 53% | 7% | 24% | 16% | 1 | 0 |
| **All** | 143 | **226** | **291** | **386** | 47% | 16% | 26% | 11% | 103 | 7 |
| All, at 4f0fb5a4 | 208 | 648 | 857 | 1,260 | 59% | 11% | 28% | 3% | 453 | 94 |

- The limit is about 110 s: 137 links read the 165 GB of keys and times in 15 s, and 24 links the 176 GB of features in 94 s. The run took 3.7 times as long.
- The long tail is 25% of the workers' time, against 32% in the baseline. The last workers had slower machines: their extra time was in their tasks. Four got a spare, and one index was last in 30 rounds.
- Small requests beside the run took 32 ms for a GET and 47 ms for a PUT at the median. The slowest 1% took 117 and 177 ms.
- For the fourth run, the planner predicted 325 s and $0.46, which is 24% and 17% too little.

**The targets of 360 s and $0.45 are missed.** What stands in the way, by size:

1. [Uneven hosts](host-choice.md). If every worker were as fast as the median one, the command would take 250 s. Spares replace only hosts that stay far slower than the others.
2. [The CPU time of a round](training-costs.md), whose profile is flat.
3. [The join's barriers](join-on-uneven-hosts.md). It took 110 s, and 115 to 194 s on 49 to 300 workers in the other runs. Slow machines with logs or buckets add to that, and S3 would not.
4. Requests, which are 29% of the bill, and the inspection's 21 s.
