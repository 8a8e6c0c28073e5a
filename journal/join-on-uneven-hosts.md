# The join on uneven hosts

## The problem

In [two full-size runs](sampled-full-size-runs.md#a-second-set-of-machines), the [join in phases](join-cost.md) took 121 and 133 s and cost $0.31 and $0.23.
Its floor is $0.086, and the aim was 60 s and $0.13. Dollars are list prices, and every worker has 1,024 MB.

**The aim is missed.** With the recorded host speeds, the join now simulates at 57 s and $0.175, or 77 s and $0.148, or 119 s and $0.137.
Its [full-size runs](#at-full-size) on quiet stores took 195 s for $0.17, and 110 and 122 s for $0.23. About 60 s of those 122 were the delay of a few slow machines.

## Where the seconds and dollars went

From the reports of those runs (measured). A second of a worker counts for the first line that applies.

| | 99 workers: s | $ | 197 workers: s | $ | The least for a task of 26M rows |
| --- | --- | --- | --- | --- | --- |
| Scanning the logs | 4,291 | 0.072 | 5,316 | 0.089 | 12.2 s for the link. The medians were 18 and 25 s |
| Uploading records | 838 | 0.014 | 1,727 | 0.029 | 4.7 s, or none beside the next scan |
| The owners' CPU | 683 | 0.011 | 731 | 0.012 | None beside the next download |
| Downloading records | 2,014 | 0.034 | 3,768 | 0.063 | 4.7 s. The medians were 10 and 18 s |
| The core workers' waits | 348 | 0.006 | 365 | 0.006 | |
| Starts and exits | 387 | 0.006 | 758 | 0.013 | |
| The answers | 208 | 0.004 | 274 | 0.005 | |
| PUTs and listings | 5,389 | 0.027 | 7,804 | 0.039 | 730 outputs in all |
| GETs | 126,538 | 0.051 | 138,077 | 0.055 | 69,000 of the logs and the outputs |
| Storage | | 0.002 | | 0.002 | |
| **All** | | **0.226** | | **0.312** | |

| Step | 99 workers: ends at, s | 197 workers | Cause of the excess |
| --- | --- | --- | --- |
| `keys`: half; all | 41; 87 | 38; 65 | Slow hosts, and uploads of up to 43 s to overloaded store machines |
| `replies` | 123 | 109 | The ten store machines sent about 4 GB/s in all. That is the test cluster's limit, and not the product's |
| Relays, answers and the commit | 133 | 121 | Downloads of logs that nobody used |
| The first contribution starts | 138 | 126 | The launch took 2 s, and the pull 3 s, of which the shard of the pilot round needed 2.5 s to read its rows |

The reports showed one thing that no simulation had. The second and third phases downloaded 16 and 19 GB more than existed, because each worker
[prefetched the logs of its stored sources](bugs/join-downloads-logs-of-stored-sources.md). The simulation had the same bug, but too small a read-ahead to matter.

## What changed

Simulated figures are from `python -m benchmarks.simulate_keyed_exchange`. Measured ones are from `python -m benchmarks.join_workers` on 60M impressions and two
workers, on a machine with a load of 40 to 65 on 32 cores, so CPU times vary by a tenth.

| Change | Its own gain |
| --- | --- |
| No prefetch of sources | The owners' phase took 9.4 and 9.9 s instead of 10.8 and 11.3, with 67 to 131 MB less (measured). At full size it saves up to 19 GB |
| A worker outside the core checks for changes every 6 s. In a phase, heartbeats start at their longest interval. A planned launch passes on its listing of the usage | With the line above, on 197 workers: 101,300 → 87,800 GETs, 5,930 → 5,060 PUTs and listings, $0.175 → $0.163 (simulated, even hosts) |
| The logs are downloaded in order | None by itself on real workers. 43.3 → 36.6 s and $0.165 → $0.157 (simulated, even hosts) |
| Two files are ahead instead of one, and the events are parsed first | With the line above, a scan whose link needs 15.5 s took 17.8 s instead of 19.2 (measured) |
| Batches of 140,000 instead of 60,000 rows | 249 → 188 and 209 ns of CPU per row (measured by `perf`, one and two runs) |
| The buffers of downloads are reused | 7 ns of page faults per row (measured by `perf`) |
| An owner downloads 128 MB during the previous one's computation | A later owner's download takes 1.3 s instead of 2.5 (measured for 200 MB). At full size that is 1.6 s each, or $0.003 on 99 workers (projected) |
| [A successor for a slow source](#the-slowest-source) | 63 → 57 s for $0.003 more (simulated, 197 workers) |

A worker's link allows 280 ns per row. So the CPU now has a margin of 40% on this machine, and a host that is slower by less costs nothing.

| Of about 200 ns per row (measured) | ns |
| --- | --- |
| Snappy | 38 |
| Encoding the records | 23 |
| Splitting and hashing the ids, and decoding the times | 16 |
| Python, in all threads | 38 |
| NumPy and copies | 20 |
| The HTTP client's threads | 30 |
| The rest, such as page faults, locks and the events' JSON | 35 |

## The slowest source

| Option | Verdict |
| --- | --- |
| More and smaller sources, which thieves even out | Rejected: twice the sources add $0.016 of GETs |
| Idle workers encode the last parts of a slow source, whose worker joins them to its own | Not built. It loses no work, and would end about 5 s after even hosts (projected). But the state of a source would have to be mergeable, in every `KeyedExchange` |
| A worker stores all the small sources that it happened to run as one object | Not built: a task's output would have no fixed key |
| Evictions by the core workers | These existed, but start only when the core has finished. In the real run the two repeats began after 55 s |
| **The slow worker invokes a successor after about 6 s, and both run** | Chosen |
| The same, but the slow worker exits | Not built. The platform would give its warm environment to the next successor |

About 24 workers store their rows per second. One whose downloads have pauses lists those, and hands over if 80% of them are 1.25 times as fast.
A worker that waits for a bucket always has a download, so it repeats nothing.

**The first rule failed at full size.** It sampled from 2 to 5 s, and handed over if the median of up to 12 stored speeds was 1.45 times the worker's own. On 300 workers that
shared 204 cores, 130 did so, which cost about $0.07 and 62 GB (measured). The sample fell into the imports and the events, where speeds ranged from 0 to over 43 MB/s, and an early worker saw only
the fast references. No simulated fleet had been that uneven. Now the sample follows the events, a missing reference counts as slow, and only about a fifth of any fleet can be slower than 80% of it.

Simulated with the recorded speeds, for each seed:

| Workers | CPU per row, ns | No successors: s | $ | The first rule: s | $ | The present rule: s | $ |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 197 | 275 | 63, 60, 75, 56 | 0.172 | 54, 56, 57, 56 | 0.175 | 53, 58, 61, 57 | 0.175 |
| 197 | 405 | 69, 70, 84 | 0.193 | 58, 60, 63 | 0.198 | 60, 64, 64 | 0.197 |
| 99 | 275 | 77, 76, 80, 74 | 0.148 | 77, 74 | 0.151 | 77, 74, 79, 68 | 0.151 |
| 66 | 275 | 96, 103 | 0.140 | 98, 94 | 0.141 | | |
| 50 | 275 | 120, 118 | 0.137 | 133, 115 | 0.139 | | |

With two or more sources, thieves gain about as much, so such a worker does not check. **No full-size run has shown a gain from successors yet.** What remains of the simulated tail is mostly uploads, which the recorded hosts slow
by up to three times. With one input bucket of 100 MB/s, the join takes 152 s and $0.218, of which that bucket needs 120 s.

## The result

Simulated with 275 ns per row, which is 1.4 times this machine's. The recorded speeds have two to four seeds. Before is commit dd61bd5c.

| Workers | Even hosts, before | Even hosts | Recorded speeds, before | Recorded speeds | The planner |
| --- | --- | --- | --- | --- | --- |
| 197 | 42 s, $0.175 | 37 s, $0.157 | 59 to 78 s, $0.189 | 53 to 61 s, $0.175 | 62 s, $0.188 |
| 99 | 65 s, $0.155 | 55 s, $0.137 | 87 to 93 s, $0.167 | 74 to 80 s, $0.148 | 86 s, $0.158 |
| 66 | | 74 s, $0.128 | | 94 to 107 s, $0.140 | 107 s, $0.148 |
| 50 | | 93 s, $0.126 | | 116 to 122 s, $0.137 | 126 s, $0.143 |

The planner had predicted 71 s and $0.173 for the run that took 121 s and $0.31. Most of that error was the cluster's store and the prefetch. It also omitted the usage
snapshots, and gave an owner 40 ns per record, where the run had 76. It now delays only the part of a task that a slow host's CPU limits.

### Ten times the rows

Tasks then need 1,769 MB, since those of 1,024 MB would take relays. Simulated with the recorded speeds, on 222 workers and 888 shards:

| Buckets | Seconds | $ | Times the bill of 5B rows on 50 workers, which also have four tasks each |
| --- | --- | --- | --- |
| 8 | 242 | 1.81 | 13 |
| 1 | 339 | 2.53 | 18 |

One bucket answers 5,500 GETs a second, so the owners' 790,000 take 144 s, for which all workers are billed. The planner knows that limit. For one bucket it projects
$1.79 in 693 s on 64 workers, or $1.88 in 449 s with relays. Neither was simulated. At 5B rows, one bucket costs $0.177 instead of $0.175.

## At full size

Measured once each, on new streams. The first three have the first rule for slow sources. Other tenants took up to 70% of some store and log machines.

| Workers | `keys`: half; all, s | Commit, s | Functions, $ | GETs | PUTs and listings | Bill, $ | Successors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 × 1,024 MB, on 204 cores | 32; 66 | 115 | 0.345 | 206,000 | 11,800 | 0.49 | 130 |
| 49 × 1,024 MB, with quieter stores | 84; 122 | 195 | 0.111 | 106,000 | 3,400 | 0.17 | 0 |
| 100 × 1,280 MB, with quieter stores | 38; 84 | 122 | 0.158 | 116,000 | 4,900 | 0.23 | 19 |
| 137 × 1,280 MB, with the present rule | 33; 68 | 110 | 0.173 | 80,000 | 4,900 | 0.23 | 10 |

- **A typical worker is now at its link's limit.** On 100 workers, the median source took 14.6 s instead of 18.2, and an owner's download 4.8 s instead of 10.3, or 2.8 s with the read-ahead. That worker
  needed 37 s for its sources and 16 s for its owners. With the launches and the answers, an even fleet would have committed after about 62 s.
- **The slowest sources took 30 to 54 s, also on the hosts of thieves that had needed 14 s for their own.** So their logs were on slow machines, which no repeat avoids. That tail took 47 s.
- The last owners were on hosts that needed 9 s instead of 3.4 to compute, and added 14 s.
- In the first run, every owner needed two overloaded store machines, and took 18.6 s instead of 3.1 for its download. On 137 workers, it took 13.5 s instead of 6.7.
- Owners of 1,024 MB peaked at 937 MB with their read-ahead. They now omit it if their records leave too little memory, and the planned tasks were not enlarged.
- The answers and the commit took 8 to 10 s instead of 10 to 12. No phase downloaded logs that it did not use.

## Failures and wrong guesses

- **A Snappy decoder without branches** (`benchmarks/experiments/branchless_snappy.patch`). Random hexadecimal ids have 7.6 elements each, and I expected 12 ns instead of
  the library's 32. It took 23.5, because each element's address depends on the previous one, and was slower on the times. 4% of a scan did not justify it.
- **Hashing the ids straight from their pages** would save three copies, or 14 ns. Python's time for each batch, which nobody had suspected, was the larger item.
- **Ordered downloads alone gained nothing.** The link was idle because only one file was ahead.
- **Running a relaunched worker's owners in the order of their shards,** as thieves assume, changed the mean of four simulations from 109.6 to 110.0 s.
- The first speed check raised an error that its scope swallowed. Only the unchanged number of invocations showed it.

## What remains

| Item | $ on 99 workers, simulated | Obstacle |
| --- | --- | --- |
| GETs of records | 0.016 | Larger tasks need more memory, for which the link is no faster |
| Usage snapshots | 0.009 | The [documented bound](../docs/design/limits.md#the-cost-limit) on what a kill hides is 4.8 s of such a worker |
| The last upload of each worker | 0.008 | An object has the records of all owners in their order, so none is complete before the last row |
| Polls, and the searches of thieves and the core | 0.008 | |
| The owners' CPU, where no download hides it | 0.005 | |
| Heartbeats, and the records of attempts | 0.005 | The stall timeout |
| Claims, reports and final usage | 0.004 | |
| Cold starts | 0.004 | |

One owner also has a cold start in each run, because the worker that backs up the launch still occupies its environment.
