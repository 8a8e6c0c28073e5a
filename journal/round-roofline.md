# A round of working sets against its limit

## The problem

With a quarter of its negative rows, the fortnight job (`deepfm`, 1B parameters, two heads) trains on about 16 shards for 96 rounds. A round is
then mostly fixed costs. At full size, the median round had taken 5.9 s, and the rounds made 1.9 GETs per section. The aims were 2.5 s on even
cores, at most 1.5 times the limit, and 1.3 GETs per section. Dollars are computed at list prices.

**On 16 real workers, the round fell from 7.4 to 3.6 s, and the GETs from 3.7 to 1.8 per section. That is 1.3 times the limit on those cores, but it misses
2.5 s and 1.3 GETs.** The simulation meets all three, for cores that are even and as fast as one lightly loaded core of that machine.

## The limit

Per worker and round, from `benchmarks.working_sets.step_costs`: 3.26M raw rows, 869,000 kept rows and 1.94M keys.

| Bound | One busy worker on the machine | 16 busy workers |
| --- | --- | --- |
| Downloads: 104 MB of logs, 15 MB of updates and requests, 18 MB of responses, at 78 MB/s | 1.77 s | 1.77 s |
| Uploads: 15 and 20 MB | 0.45 s | 0.45 s |
| CPU of the dependent steps: working set, training, encoding, merge, responses | 1.0 s | 1.75 s |
| All CPU: those, decoding the logs, listing keys, and an assumed 0.1 s of HTTP | 1.8 s | 2.7 s |
| The dependent steps, their four transfers (0.88 s) and four median latencies (0.14 s) | 2.0 s | 2.8 s |

The limit is the largest bound: 2.0 s or 2.8 s. It takes today's measured CPU times as given, and the last table compares those with their own rooflines. With no
CPU time at all, the logs' download would still take 1.8 s. On 24 shards, the simulated round takes 1.8 s and costs 30% more.

## Measured

`python -m benchmarks.working_sets.round_time DIRECTORY --worker-count 16`, on an otherwise idle virtual machine of 32 cores (AMD EPYC), with AVX2
kernels and one core per worker. The commits alternated three times. Commit 4f0fb5a4 samples only inside its kernel, needs 3,008 MB instead of 1,769, and
ran 10 rounds instead of 14. So the difference includes sampling before decoding and the new training kernel. Steps are medians in seconds.

| | 4f0fb5a4 | 491cb8d1 |
| --- | --- | --- |
| **Round, each run** | **7.81, 7.29, 7.41** | **3.74, 3.62, 3.46** |
| Create the working set | 0.25 | 0.06 |
| Train and encode | 2.58 | 1.20 |
| List keys | 0.51 | In a barrier |
| Upload the contribution | 0.33 | 0.27 |
| Wait for the contributions and read them | 1.19 | 0.85 |
| Merge and gather | 0.78 | 0.43 |
| Upload the responses | 0.78 | 0.30 |
| Wait for the responses and read them | 0.76 | 0.35 |
| GETs per section without the logs, each run | 3.93, 3.54, 3.69 | 1.82, 1.83, 1.77 |
| Peak memory | 1,941 MB | 1,318 MB |

The first wait needs only 0.25 s of the link. For the rest, the median worker waits for the slowest one. That worker probably has too little idle time to
decode its next rows in the barriers, so that its round lasts as long as all its CPU time. Of the 26 GETs beyond the 32 sections, 15 were polls for late
outputs, 6 read records, and 4 read responses that had outgrown their slots, as they do while a table's rows are first trained.

## Each change by itself

Simulated by `benchmarks.working_sets.levers`, with the sizes above, 0.95 s for training and encoding, and 0.3 s of decoding. Each row lacks one change, and is the mean of nine rounds and three
seeds. Differences below about 0.03 s are noise. No change alters a model's bits.

| | Even hosts: seconds, GETs per section | Recorded hosts |
| --- | --- | --- |
| **All changes** | **2.43, 1.23** | **2.96, 1.66** |
| Downloads of logs do not queue, two at a time | 2.72, 1.23 | 3.12, 1.62 |
| The earlier kernels of the exchange | 2.63, 1.24 | 3.26, 1.71 |
| Logs are read 24 MB ahead, not a whole task | 2.60, 1.23 | 3.11, 1.69 |
| A response repeats its request | 2.49, 1.22 | 3.00, 1.65 |
| Keys are listed after the training, not in a barrier | 2.47, 1.22 | 3.01, 1.65 |
| A late worker does not download during its upload | 2.44, 1.21 | 3.00, 1.67 |
| All inputs are polled at once, with no early reads | 2.35, 1.37 | 2.98, 2.22 |
| A download that only shares the link is hedged | 2.43, 1.27 | 2.96, 1.72 |
| With 0.65 s of decoding, as measured | 2.48, 1.23 | 3.04, 1.71 |
| That, and decoding does not pause during a merge | 2.54, 1.22 | 3.16, 1.75 |

Reading a few sections at a time is a trade-off. On even hosts it costs 0.08 s and saves as many dollars in requests, and on uneven ones it saves 6% of the bill.

## Memory

A `deepfm` merge joined its table with the dense layers in a new buffer, so the budget reserved 2.5 slices. With 16 shards of 1,769 MB, that left nothing to
retain the rows whose keys were listed, and they were read twice. The join now releases each block that it has copied. The remaining half slice is for the packed copy of
a checkpoint. The rest of the budget is unchanged: the worker needs 1,769 MB for a whole vCPU anyway.

## Checkpoints

**They are still on the critical path.** One of 437 MB stops the fleet for 6 s (measured). A successor may now repeat merges for 2.5 times a checkpoint's
transfer time, which is about Young's optimum for one failure per run. The planner then chooses three checkpoints in 96 rounds, where a full-size run had seven.
The first is small, and the result needs the last, so a checkpoint in the background could save only the middle one: 6 s and $0.003. That one has [since been dropped](training-costs.md#each-change-by-itself).

| Design, projected | Why it was not built |
| --- | --- |
| Upload a copy during the next rounds | 1,318 MB and the copy leave 14 MB of the worker's memory |
| Copy half, and upload the other half before the next merge | It still stops the fleet for about 1.5 s |
| Store an eighth of the slice in each of eight rounds, during the training. A successor repeats those merges, and overwrites each part at its version | It costs about 0.4 s, and is the best design. But it needs a new kind of object, and a version without a checkpoint takes twice as long to read |

## Fewer bytes

Only omitting the request was built. It saves a tenth of a response. The other figures come from 96 rounds with rows, ids and table divided by 100, and none
had a quality run. A megabyte of a response takes 0.026 s of a round.

| Idea | Measured | Verdict |
| --- | --- | --- |
| No row for a hash bucket that was never trained | 17% of the keys in round 5, 1.6% in round 25, 0.2% at the end | A response has always omitted those |
| Only the linear weight below 8 observations, as in DiFacto | 43% of the keys in round 13, 11% in round 49, 4% at the end | About 0.07 s on average (projected). It changes the model |
| The same below 16 | 58%, 27% and 11% | About 0.11 s |
| Code the factors as differences from version 0 | Their entropy is 6.7 to 7.5 bits, also for users | **Wrong guess:** we expected 2 bits |
| Entropy-code the step and the accumulators | 9 of 16 bits | 0.04 s, for 0.015 s of CPU (projected) |
| Factors of 5 bits | | 0.13 s (computed). The rounded rows are the exported model |

## Tried or projected, and not kept

| Attempt | Result, simulated unless marked |
| --- | --- |
| Start with two reads, not four | 0.08 s slower on even hosts, and 0.16 GETs fewer on recorded ones |
| Start no download of logs during a wait | 0.04 to 0.08 s faster, but a job that its link bounds would idle during every straggler |
| Start none during an upload either | 0.05 s slower: the logs no longer fit into the rest of the round |
| Sleep until the last input usually appears | 0.05 GETs fewer on recorded hosts |
| Poll half as often | 0.04 s slower, and 0.13 GETs fewer on recorded hosts |
| Store each output as two objects for two halves of the readers, so that uploads and downloads overlap | Projected: 0.25 s on even hosts, for PUTs that cost as much as 0.35 s. A late worker gains little beyond its early reads. A task would no longer write one key |

## The parts against their rooflines

Measured milliseconds per round, as minima on one core of a busy machine, where repeats differ by 30%. A roofline is a measured loop that only touches the same memory.

| Part | Before | Now | Roofline | What remains |
| --- | --- | --- | --- | --- |
| Merge of 1.6M entries into 1.15M rows | 261 | 128 | 17 | The rule in float64 24, moving rows 24, entropy decoding 17, sums 16, checks and NumPy's calls |
| Responses, with 65% of the rows trained | 80 | 36 | 12 | Comparing the untrained rows with version 0 |
| Working set | 26 to 34 | 24 to 28 | 3 | Three passes over the rows, and the index |
| Restoring and encoding | 110 | 105 | 5 | Entropy coding 22, quantizing 21, restoring 17, fractions 16 |
| The same for `fm`, 1.44M rows | 330 | 200 | 5 | Its 2,400 blocks, which stored versions fix |
| Listing keys | 59 | 53 | 11 | 19M hashes for 1.9M keys. A barrier hides it |
| Checksums of 70 MB | 3 | 3 | 3 | |

The working set, the encoding of `deepfm` and the listing did not gain beyond the noise. The merge gained from contiguous columns in the rule, from vectors of bfloat16, and from transposed tiles. Fresh pages for three copies of its delta took up to 60 ms
in some calls, so those are now reused. Ranking a plane's symbols took quadratic time, which was a third of `fm`'s encoding.

## What stands in the way

- **CPU time on one vCPU.** With 16 busy workers, training and encoding take 1.3 s, decoding 0.75 s, and the other steps of the exchange 0.5 s. No overlap gets below
  their sum. A second vCPU or more shards would.
- **Uneven cores.** They add about 0.6 s, and most of the polls. A poll is cheap against 16 waiting workers, so fewer would cost more time than they save.
- **The logs,** which take 1.3 s of the link.
