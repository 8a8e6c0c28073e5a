# Predicting a run, and choosing its settings

## Problem

A user should see the time and the bill before spending, and open settings should be cheap. The first
default, one worker of 3,008 MB per 2 million rows, gives the Calder job 300 workers: $0.88 where 24
workers of 1,769 MB cost $0.19 (both projected; all dollars are computed at list prices).

## Options

| Option | Verdict |
| --- | --- |
| Run the simulator for each candidate | Not built: a choice compares about 300 candidates, and the simulator needs payload sizes as an input anyway |
| Time the kernels on the client | Not built: the client is not the worker, and the shard count, which changes the model's bits, would depend on the machine |
| A closed-form critical path, step by step | Chosen: the Calder choice takes 0.7 s (measured) |

The shard count is chosen on a nominal platform with an assumed skew, so `reference` needs neither a
platform nor a sample. It is a discrete function of floating-point predictions, so only a tie to the
last bit could differ between math libraries. A change of the constants can change it.

The strictly cheapest plan for a small job is one worker, and so was the fastest: the model charges
larger fleets for their stragglers. That saved under a cent and made a four-shard job a single
process, so among nearly equal costs the most workers win.

## Distinct features

A field's share of values that occur once in a sample is its Heaps exponent. Measured on generated
rows, from a sample of 50,000, with a constant exponent:

| Zipf exponent | Error at 460,000 rows | At 5 million |
| --- | --- | --- |
| 0.8 | +9% | +40% |
| 1.1 | +6% | +25% |
| 1.3 | +4% | +16% |

Fields are finite, so the exponent now decays by 1.2% per e-fold of the rows, fitted to the middle
line. The predicted storage cost, which sums all payloads, was then within 8% in every run.

## The first calibration

CPU times are from single kernels (process time on a busy AMD EPYC virtual machine) and from the
workers' timelines (`python -m benchmarks.plan_accuracy --steps c1 c2 ...`).

| Step | Measured | In the model |
| --- | --- | --- |
| Train fm, per field | 22 ns with a 40 MB table, 41 ns with 400 MB | 19 ns, plus 16 ns per cache miss |
| Train linear, per field | 20 ns with 64 MB | 13 ns, plus the same |
| Evaluate, per field | 4.5 to 5.5 ns | 5 ns |
| Train the default dcn, per row | 13 to 17 µs | 13 µs |
| Merge a slice, per value | 22 to 41 ns | 26 ns |
| Load the kernels | 0.43 to 0.71 s | 0.55 s |
| Load PyTorch's CUDA build | 3.3 to 4.3 s, and 460 MB more than the CPU build | 3.8 s |

The costs of CSV, Parquet and decompression follow from the throughput table in `docs/reference/input.md`. Only
gzip was checked in whole jobs. Handovers, warm starts and the sharing of few cores are modeled but
not calibrated, and the one run on 6 pinned cores was 16% slower than predicted.

## Validation, twice

Errors of the predicted time and bill, one run each:

| Set | Time | Bill |
| --- | --- | --- |
| First (now `c7` to `c11`) | −18%, +1%, **+37%**, **+36%**, +10% | −13%, −3%, +10%, +16%, 0% |
| Second (now `c12` to `c16`) | −9%, +18%, **−46%**, +1%, −14% | −7%, +6%, −22%, −7%, −6% |

Both misses of the first set had several shards per worker. The model added up their uploads and
reads, which in fact overlap the training of later shards. The dcn constant also came from a noisy
run. After these changes the first set was no longer a validation, so five new jobs replaced it.

The miss of the second set was unexplained at first. Its workers had 0.58 vCPU, one was replaced after about
13 s without an injected fault, and the rounds took 1.9 to 2.4 s before that and 2.9 to 4.2 s around
and after it. Rounds grow by design, but the model expects 1.5 s on average.

Wrong guess: that a fresh virtual machine is quiet. Job `c2` took 31 s on memory that the hypervisor
had not backed yet (3.2 s to create a replica) and 19 s after the memory had been touched (0.13 s).
Job `c3` took 77 s instead of 17 s while the host withheld its CPUs. The validation runs used touched
memory; the planner predicts neither effect.

## The second calibration

The miss was a defect of the product, not of the model: 67 threads of the HTTP client
(`worker-cpu.md`). With that fixed and faster kernels, the old model predicted the job at +2%, −14%
and −10%, and others up to 35% too long. The second set joined the calibration jobs, with new ones
for CSV, zstd, Parquet, one shard and little memory (`benchmarks/plan_jobs.py`).

| Change of the model | Evidence |
| --- | --- |
| A wait ends one read after the last write. The old model added the slowest of all reads, most of which are long over | `c1`: 0.57 s a round measured, 0.78 s predicted |
| Requests cost 1.3 ms of CPU time instead of 0.4, and polls during training count too | 0.8 ms in a burst and 1.6 ms alone, measured apart from any job |
| Below one vCPU, each concurrent read of a worker adds 0.4% to its CPU time | `c22`, with 108 of them, went from −21% to −11% |
| The prefetch keeps its share of the link during the exchange's downloads | `c23`, one shard: reading the contribution takes 1.1 s, and 0.37 s were predicted |
| Slices beyond the memory budget are read, merged and written in turn | `c21` went from −28% to +11% |
| Parquet: whole row groups are downloaded, staging waits for each request, and pyarrow needs 0.6 s and 120 MB | `c18` went from −18% to +4%, and the memory of `c17` from −19% to 0% |

Then 22 constants were fitted by least squares to 23 jobs, one run each: the logarithms of the time
up to round 2, of the later rounds and of the GET count, with a prior of 40% around the measured or
previous value, and with the 300-worker run as a weak target. The results were rounded, and the
training and parsing times moved toward those of the kernels alone.

| Step | Before | Now |
| --- | --- | --- |
| Train fm and linear, per field | 19 and 13 ns, plus 16 ns per cache miss | 10 and 7 ns, plus 7 ns |
| Parse Criteo text, per byte | 0.8 ns | 0.7 ns |
| Merge a slice, per value | 26 ns | 19 ns |
| Parquet, per field | 30 ns | 38 ns |
| Load the kernels | 0.55 s | 0.45 s |

On the calibration jobs, the time is within −14% and +15%, and the bill within −11% and +6%. The model
was then committed, and five new jobs were defined and run three times each. No constant has changed
since.

| Errors of the third set, against the median | `v1` | `v2` | `v3` | `v4` | `v5` |
| --- | --- | --- | --- | --- | --- |
| Time | −1% | −11% | +3% | −8% | −2% |
| Bill | −1% | −3% | −1% | −9% | −1% |

What remains:

- `c22` took 14.9, 22.8 and 20.6 s on a busy machine and 18.1 s on a quiet one, where 16.1 s are
  predicted. One or two of its twelve workers needed 40% more CPU time than the others.
- The recorded full-size runs, with the older kernels, took 47.1 s and $0.85 on 300 workers and 264 s
  and $0.24 on 24 of 1,769 MB. The model now says 38 s and $0.77, and 225 s and $0.20. For 100, 32 and
  8 workers it is 15%, 23% and 32% short; the 8-worker job `c12` fell from 38.6 to 29.4 s in that time.
- With less CPU time and memory per row, the Calder choice is now 24 workers of 1,024 MB ($0.14,
  projected). A run with tasks of the same size (506M rows from 23 repeated files, 4 rounds, one busy
  machine) took 83.8 s, $0.052 and 775 MB, against 75.6 s, $0.045 and 757 MB. Half of the bill's
  error is 745 PUTs that the model lacks, most likely the heartbeats of long tasks.

## Refusals

A lifetime was first compared with twice the longest task only. A small job then passed with 1 or
2 s, and stalled or restarted without end, because no invocation got past its start. With 3 s and
1,024 MB it succeeded. So the lifetime must also hold the start, the task and 1.6 s for the requests
and the exit.

A limit refuses a job only if 80% of the prediction exceeds it. The machine's memory first had the
same margin. But 300 emulated workers of 484 MB pass that test on 125 GB and exhaust the machine, so
this limit is now 90% of the memory, with no margin in the job's favor.

## One rule, and the costs that grow with time

On real machines, jobs of 168M rows cost 23% to 38% more than predicted. About half of that was requests that follow the
time instead of the rounds: heartbeats, the workers' checks (2 GETs a second) and the client's (7.5). The model now
has these, the rows that tasks set aside, and a pilot round whose rows take three times as long as others.

The shard count and the workers were chosen by two rules with five tolerances. Now both minimize the bill plus the
price of the wait within the same ordered limits. They remain two searches, because only the second may depend on
the platform. Two things changed for users:

- The workers were chosen for a CPU that is 1.5 times slower, on every platform. For plain text that bought about
  1,050 MB (estimated) where 840 keep the link busy. Now the platform's own CPU counts, and the deadline has a margin of 15%.
  The shard count still assumes the slower CPU.
- A job of 400,000 rows got 640 MB, because the search ended at the first size that saved no time. It now always
  continues to one vCPU, and bills below $0.005 count as equal.

The model was then run once on ten new jobs (now `c11` to `c20`), on five cores of a loaded machine. Seven were
within 20%. The errors of the time were −10, −4, −8, −7, **−26**, +5, −15, **−30**, **−21** and −19%, and those of the
bill −1% to −15%, and −24% for wide Parquet. Nearly every job took about a second longer in its last round. That, a
time for each file, and the requests of a jump into scattered columns were added, and ten other jobs defined. The
model still has no figure for zstd pages and long strings in Parquet.

## No floor under the bill

Counting all bills below $0.005 as equal made a small job pay anything for a second. A text job of 16M rows on 2 shards
got 1,769 MB although its link bounds it, and cost $0.00295 against release 0.1.0's $0.00228 in the same time (measured,
medians of three alternating runs). Without the floor it gets 832 MB, and the price of the wait alone still gives a job of
400,000 rows a whole vCPU.

Measured afterwards in three alternating runs each, the text job costs $0.00226 to $0.00238 against $0.00226 to $0.00229 with
16M rows on a busy machine, and $0.00424 to $0.00428 against $0.00493 to $0.00494 with 48M rows on an idle one.

## The whole command, and the first full-size fortnight run

The deadline ignored the inspection and the gate, and the shard count also ignored the join. All three now count. The inspection's
time is estimated and not measured, because the shard count changes the bits. Dollars are computed at list prices.

| Fortnight, 64 × 2,048 MB, 128 rounds | Measured, one run | Predicted before | After fitting to this run |
| --- | --- | --- | --- |
| Run; its join | 883 s; 130 s | 576 s; 62 s | 728 s; 99 s |
| Functions and requests | $2.49 | $1.72 | $2.07 |
| Peak memory | 1,347 to 1,588 MB, and up to 1,892 around takeovers | 1,331 MB | 1,626 MB |

On several machines, the slowest of equal tasks and transfers is much slower than on one. So the spread of CPU times doubled, and
transfers got one. Workers that only ran the join reached 1,400 MB, so a join task counts four times instead of three. No second run
has validated these constants.

| Option | Projected result |
| --- | --- |
| Fewer rounds for the fortnight job (a wrong guess) | 48, 64 and 91 rounds on 32 shards cost $1.65, $1.56 and $1.52, because the largest round sets the memory size |
| A memory margin of 1.15 instead of 1.5 for Parquet, and no room for a second slice | Chosen: $1.52 to $1.25. Without a join, only streamed text had exceeded its prediction |
| Shards for Lambda's assumed CPU without a further margin | Calder gets 8 shards and takes 232 s instead of 163 s, to save 6% |
| Those shards only if they cost 10% or 30% more | A deadline of 100 s is then missed on Lambda. The bound is 50% |
| That bound alone | On the real fortnight streams, 40 shards were predicted at 901 s of 900 on the slow CPU, so the job got 64, for $1.87 instead of $1.27. The bound is now also the factor by which the margin is exceeded |
| The deadline's margin at any price | Calder in 55 s costs $0.54 instead of $0.23. The margin may now cost 15% |

To recalibrate, compare `python -m benchmarks.plan_targets NAME --steps --set ...` with the step table of a run.

## The cheapest fleets

For 300 workers, the model had predicted a run of 41 s and $0.78, and [the run](calder-runs.md) took 41 s and $0.76. So the exchange's
constants stay. Parquet's time per field fell from 7 to 4.5 ns, after a worker with 64M rows used 60 instead of 68 s of CPU (measured, one
run each). The planner's own search finds the cheapest of these, given the price of the wait. All are projected.

| Calder on Parquet | 1,536 MB | 1,769 MB | 2,048 MB |
| --- | --- | --- | --- |
| 8 shards | 308 s, $0.074 | 264 s, $0.072 | 238 s, $0.074 |
| 12 | 221 s, $0.080 | **188 s, $0.077** | 168 s, $0.079 |
| 16 | 177 s, $0.086 | 148 s, $0.083 | 133 s, $0.084 |

Six rounds would save $0.006, but [lose quality under drift](pilot-round.md). On one machine, long Parquet jobs run about 15% faster than
predicted. The model keeps the stragglers of several machines.

The fortnight job had no candidate between 32 shards, which miss the deadline's margin, and 40. With 36 it costs $1.21 instead of $1.27.

The faster decoding also moved a job with a deadline of 100 s across the bound on the price of slack, so that it took 116 s on Lambda's
assumed CPU. The lower bound now applies only to a delay of at most 15%.

The ten validation jobs, which decided none of these changes, then ran once each on four cores of a busy machine. The errors were −16% to +16% of
the time, except for **+38%** on `v1`, and −10% to +22% of the bill. The memory was never too little, but 16% to **94%** too much, and within 25% for
only two jobs. The model assumes that every buffer fills, which short jobs probably do not reach.

## With sampling and two fleets

The planner now counts the trained rows after sampling, and [chooses each stage's fleet](stage-fleets.md). With the new kernel, it
predicted 1.62 s of computation for a full-size round that took 0.99 s (measured on two workers). `deepfm` is now 0.038 ns per weight
and row. Before that change, those runs' predictions were 8 to 14% above their time and 15 to 19% above their bill.

| Still wrong | Predicted | Measured |
| --- | --- | --- |
| The exchange of that round | 1.54 s | 1.86 s |
| Its peak memory | 1,576 MB | 1,324 MB |

In four runs of four workers at recorded speeds, with up to 12 warm-ups on three busy cores, the plan was 14 to 19% below the time and
14 to 25% below the bill. The constants were not validated on a full-size run.

Counting only the trained rows in the memory was wrong. With `data.shuffle` and large row groups, a worker took 1,104 MB at a rate of
0.05 and 1,148 MB at 1 (measured), but the prediction fell from 1,165 to 870 MB, and planned workers were killed. The prefetch buffer
counts all rows again. The real cause is probably that the decoders of several streams are underestimated, which that buffer's term hides:
without the shuffle, the same job takes under 500 MB, and 1,102 MB are predicted.
