# Real speeds, and the baseline of the hard cases

## The problem

In a full-size run of the fortnight job at commit 4f0fb5a4, 38% of the workers' time passed between the 90th percentile and the last
worker. One machine showed 5%, and simulated workers all had one speed, so no remedy could be measured without a cluster.

`benchmarks/real_speeds/task_times.csv.gz` has the seconds of every task of three such runs. It is this project's own measurement:
48 workers of 1,769 MB on 24 virtual machines, of whose busy time other tenants took 2% to 61%. **Lambda's hosts were not measured.**

## The model

`core/function_hosts.py` serves the simulation and the emulator. A host's load is a standard normal variable that changes every 3 s:
52% of its variance is permanent, 28% drifts with a time constant of 15 s, and 20% is noise. Tables of quantiles map it to the slowdowns
of training, merges and uploads. Merges follow the load closely, and uploads hardly at all.

| Option | Verdict |
| --- | --- |
| Log-normal speeds | Rejected on paper. The fastest 1% of the tasks take 0.73 times the median, and the slowest 1% over 2.1 times |
| Replay the traces | They are short, include handovers, and would ship 130 KB in the worker image. They check the policies below instead |
| Lower the rate of the simulated processor, as `slow_cpu` does | The worker would see it in its CPU time. In the real runs it did not |
| **Multiply the work by a slowdown from fitted quantiles** | Chosen |
| In the emulator, lower the CPU quota | It does not slow one thread on 1.7 vCPUs. The process is also suspended for the extra time |

We first took the quantiles straight from the records, which counts some effects twice. Uploads then had a slowest-to-median ratio of 3.7
instead of 2.0, probably because a late PUT is hedged on the same link. Merges had 5.0 instead of 4.0, probably because a slow worker is still
prefetching when it merges. Both tables are therefore below the records. The parameters were adjusted three times on other seeds than these.

### How close it is

`python -m benchmarks.real_speeds.fidelity --first-seed 30 --seed-count 4` simulates the first run's 111 rounds on the production worker.
The sizes are chosen so that the median tasks take as long as they did. Times are relative to each round's median, and workers are
selected by their training times of the previous four rounds. The model is fitted to these runs, so this shows a fit and no prediction.

| Statistic | First run | Other runs | Simulated mean | Simulated range | Error |
| --- | --- | --- | --- | --- | --- |
| Slowest training, all | 2.07 | 2.35, 2.24 | 1.98 | 1.87 to 2.09 | -4% |
| Slowest merge, all | 3.96 | 4.28, 4.43 | 3.87 | 3.56 to 4.22 | -2% |
| Slowest upload, all | 2.01 | 2.78, 2.74 | 2.02 | 1.99 to 2.07 | +1% |
| Slowest training, without the slowest tenth | 1.54 | 1.75, 1.70 | 1.66 | 1.58 to 1.72 | +8% |
| Slowest merge, without the slowest tenth | 2.43 | 2.85, 3.33 | 2.86 | 2.61 to 3.09 | +18% |
| Slowest upload, without the slowest tenth | 1.89 | 2.60, 2.56 | 1.94 | 1.89 to 2.01 | +3% |
| Slowest training, a random half | 1.85 | 2.06, 2.05 | 1.75 | 1.61 to 1.84 | -5% |
| Slowest merge, a random half | 3.30 | 3.43, 3.78 | 3.10 | 2.69 to 3.39 | -6% |
| Slowest upload, a random half | 1.86 | 2.34, 2.43 | 1.78 | 1.75 to 1.83 | -4% |
| Slowest training, the fastest half | 1.24 | 1.31, 1.31 | 1.23 | 1.20 to 1.29 | -1% |
| Slowest merge, the fastest half | 1.71 | 1.82, 2.01 | 1.60 | 1.55 to 1.73 | -6% |
| Slowest upload, the fastest half | 1.72 | 2.21, 1.89 | 1.69 | 1.66 to 1.73 | -2% |
| Autocorrelation of training, lag 1 | 0.67 | 0.74, 0.72 | 0.66 | 0.64 to 0.69 | -2% |
| Autocorrelation of training, lag 4 | 0.47 | 0.53, 0.57 | 0.50 | 0.47 to 0.56 | +7% |
| Autocorrelation of training, lag 16 | 0.40 | 0.47, 0.50 | 0.41 | 0.36 to 0.49 | +2% |
| The tail's share of the rounds' time | 0.43 |  | 0.32 | 0.30 to 0.34 | -27% |

All statistics of the tasks are within 20%. **The tail's share is not, so the benchmark exits with 1:** the simulated tail is a quarter too short, and a
round takes 6.0 s instead of 6.4 s. We guessed that the shorter runs of the fit missed it because they had no fleet-wide handover, but
full-length runs, two of which had one, gave the same share. An earlier fit reached it only through uploads that were far too uneven.

The probable cause is that the model lacks slow downloads and slow store machines, which were not recorded. Its hosts are also independent, whereas two workers
shared each real machine. In the simulation a successor gets a new host, but in the first run one index stayed slow through three handovers.

Later records refute the slow downloads: in two runs of 28 workers, nine in ten reads ended within 0.2 s of the last upload, on slow hosts too. The task times agree as well. From the fifth slowest
to the slowest, training takes 0.97 s longer in the first run and 0.95 s in the simulation, and a merge with its upload 0.71 s and 0.63 s (two seeds of 24 rounds, without spares). The missing 0.9 s a round
lie outside of those tasks: in the first run's handovers and checkpoints, and probably in creating working sets, which takes three times as long on a slow host. The share is still missed.

### On real processes

Measured with `python -m benchmarks.real_speeds.emulated DIRECTORY --shard-count 6 --memory-mb 512 --parameter-count 2000000 --copy-count 12
--seeds 0 1`, on two cores of a busy machine. All four runs had one digest. Six workers have a much shorter tail than 48.

| `emulator.host_speeds` | Run, s | Slowest training | Slowest merge | Slowest upload | Autocorrelation of training |
| --- | --- | --- | --- | --- | --- |
| `even` | 42, 42 | 1.12, 1.09 | 1.70, 1.65 | 1.38, 1.43 | −0.03, −0.03 |
| `recorded` | 48, 46 | 1.30, 1.16 | 2.53, 1.92 | 1.35, 1.46 | 0.67, 0.20 |

These uploads are so small that latency decides their time. A first attempt with `fm` and rounds of about a second showed no difference in training,
probably because its tasks were about as short as the 0.1 s of the CPU quota's period.

### Two further limits of the platform

Both the simulation and the emulator admit 1,000 new environments at once, and then 100 a second. A request waits 20 ms if it needs a new
connection: the first one, after 100 requests, and after 5 idle seconds. **The 20 ms are assumed.** The fault-free run of 36 workers below
takes 157 s with that cost, as an earlier one did without. Scripted fault tests and recorded seeds keep even hosts and free connections.

## The baseline

Simulated with `python -m benchmarks.hard_cases`, with the worker and the planner of commit 4f0fb5a4. Time and bill are multiples of
those of even, fault-free workers with the same seed. The planned fleet has 36 workers of 1,769 MB, and takes 157 s and $0.269 for 32 rounds.
The wide one has 300 workers of 2,304 MB and ten times the job, and takes 80 s and $1.30 for 10 rounds.

| Case | Workers | Time by seed | Worst | Bill by seed | Worst | Target |
| --- | --- | --- | --- | --- | --- | --- |
| The recorded speeds | 36 | 1.63, 1.55, 1.51, 1.40, 1.53 | **1.63** | 1.50, 1.44, 1.40, 1.32, 1.42 | **1.50** | 1.35 |
| Every worker dies within 300 s | 36 | 3.05, 3.04, 2.85, 3.22, 3.23 | **3.23** | 3.46, 3.46, 3.22, 3.63, 3.69 | **3.69** | 1.6 |
| An unreported quota one below the fleet | 36 | 1.75, 1.75, 1.76, 1.76, 1.77 | **1.77** | 1.50, 1.49, 1.50, 1.50, 1.51 | **1.51** | 1.8 and 1.15 |
| One worker at half speed | 36 | 1.07, 1.08, 1.08, 1.09, 1.08 | **1.09** | 1.05, 1.06, 1.06, 1.06, 1.05 | **1.06** | 1.08 |
| 5% of the requests are 1 s late | 36 | 1.43, 1.45, 1.41, 1.42, 1.45 | **1.45** | 1.34, 1.36, 1.33, 1.33, 1.35 | **1.36** | 1.2 |
| Every worker dies within 900 s | 300 | 2.31, 2.43, 2.23 | **2.43** | 2.05, 2.28, 2.29 | **2.29** | 1.6 |
| One worker at half speed | 300 | 1.30, 1.32 | **1.32** | 1.24, 1.25 | **1.25** | 1.08 |

| Fault, on 36 workers | Its round by seed, s | Longer than the median round, at worst | Target |
| --- | --- | --- | --- |
| One death | 14.5, 13.6, 11.9, 14.4, 14.2 | **9.8 s** | 5 s longer |
| An outage of 60 s | 91.1, 87.0, 88.7, 88.4, 88.0 | **86.4 s** | 70 s |

Every run had the fault-free digest. That needed a change to the sized model, whose payloads were all zeros, so that any two runs had equal
digests. Each payload now starts with a word that depends on the rows and on the parent version. The wide fleet has fewer seeds, because
a run takes 3 to 8 minutes. The case `short-lifetime` has no baseline yet.

## What host choice and spares would gain

Simulated with `python -m benchmarks.real_speeds.host_choice --seed-count 100`, **in a model of the rounds and not on the worker.** It assumes
96 rounds of 3 s, a cold start of 1.5 s, and a spare that loads a slice in 6 s while its owner continues. It has no deaths. Each cell is
the mean time and the function bill, as multiples of even hosts'. "Traces" replays the recorded workers, including their competition for the CPU.

| Policy | 16 workers, model | Traces | 24 workers, model | Traces | Further invocations for 16 |
| --- | --- | --- | --- | --- | --- |
| No choice | 1.61; 1.61 | 1.70; 1.70 | 1.77; 1.77 | 1.86; 1.86 | 0 |
| Start 25% more, time them for 9 s | 1.42; 1.43 | 1.49; 1.50 | 1.50; 1.51 | 1.61; 1.62 | 4 |
| Start 50% more, time them for 9 s | 1.36; 1.38 | 1.46; 1.47 | 1.41; 1.43 | 1.56; 1.57 | 8 |
| Start 100% more, time them for 9 s | 1.29; 1.32 | 1.44; 1.47 | 1.34; 1.38 | 1.53; 1.57 | 16 |
| Start 200% more, time them for 9 s | 1.23; 1.30 | 1.41; 1.48 | 1.27; 1.34 | 1.51; 1.59 | 32 |
| Start 100% more, time them for 3 s | 1.32; 1.34 | 1.46; 1.47 | 1.39; 1.40 | 1.55; 1.56 | 16 |
| Start 100% more, time them for 30 s | 1.26; 1.37 | 1.41; 1.52 | 1.31; 1.42 | 1.51; 1.62 | 16 |
| Spares on demand, at most 1 | 1.34; 1.39 | 1.43; 1.50 | 1.43; 1.48 | 1.55; 1.61 | 21 |
| Spares on demand, at most 2 | 1.31; 1.37 | 1.41; 1.49 | 1.38; 1.45 | 1.51; 1.59 | 27 |
| Spares on demand, at most 4 | 1.29; 1.37 | 1.39; 1.48 | 1.36; 1.43 | 1.50; 1.58 | 28 |
| Two standing spares | 1.28; 1.43 | 1.38; 1.55 | 1.36; 1.47 | 1.49; 1.62 | 40 |
| **Start 100% more, and two spares on demand** | 1.22; 1.30 | 1.36; 1.46 | 1.27; 1.35 | 1.45; 1.55 | 36 |
| The same with 50% more | 1.26; 1.33 | 1.37; 1.45 | 1.31; 1.38 | 1.46; 1.55 | 31 |
| The same with standing spares | 1.20; 1.38 | 1.33; 1.53 | 1.25; 1.39 | 1.42; 1.58 | 54 |
| The same from a ratio of 1.1 | 1.19; 1.34 | 1.34; 1.52 | 1.25; 1.38 | 1.44; 1.59 | 72 |
| The same from a ratio of 1.5 | 1.27; 1.31 | 1.40; 1.45 | 1.32; 1.36 | 1.49; 1.54 | 18 |
| The same with a window of 1 | 1.22; 1.35 | 1.34; 1.49 | 1.27; 1.39 | 1.44; 1.58 | 61 |
| The same with a window of 16 | 1.24; 1.30 | 1.38; 1.44 | 1.29; 1.34 | 1.48; 1.54 | 23 |
| The same if a switch stops the fleet for 4 s | 1.31; 1.40 | 1.48; 1.60 | 1.41; 1.49 | 1.64; 1.75 | 35 |
| The same if released hosts are reused | 1.30; 1.42 | 1.43; 1.57 | 1.36; 1.48 | 1.54; 1.66 | 57 |

Unless a row says otherwise, a spare replaces a worker whose moving average over 4 rounds is 1.2 times the fleet's median. The traces gain less
than the model, probably because they have more short bursts on otherwise fast hosts. Expect a result between the two.

### The recommended design

1. **Start 1.5 to 2 times the fleet, time it for 6 to 10 s, and keep the fastest.** This gives most of the gain on the bill. A longer test costs more than
   it gains, unless the invocations do useful work meanwhile, as in the join.
2. **Measure wall time per unit of work,** such as the kernel's seconds per trained row, against the fleet's median. CPU utilization does not show
   a slow host, and the row phase also contains the bucket's delays. A new spare needs a fixed test task. Average over 8 to 16 rounds: a shorter
   window is hardly faster, and starts many more invocations.
3. **Invoke a spare only for a worker that is 1.2 to 1.5 times as slow as the median,** and at most two at a time. After the first choice this saves 5% of the
   time and little of the bill. Standing spares cost more than they save here, so only deaths can justify them.
4. **A switch must not stop the fleet.** At 4 s a switch, which today's handover takes, replacing at that threshold is worse than only choosing at the start.
5. **Keep released hosts out of the warm pool.** A platform reuses the most recent environment, which is a rejected one, and that cancels the gain of
   the spares. [A race of candidates](host-choice.md) avoids that today.

With all of this, 16 workers reach 1.22 to 1.36 and 24 workers 1.27 to 1.45 times the even time, at 1.30 to 1.55 times the function bill. So a target of 1.35 is
within reach of 16 workers, and doubtful for 24. The rest is noise that no choice of hosts predicts.
