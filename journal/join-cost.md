# The cost of the label join

## The problem

At full size, with 5 billion rows in 29,500 files, the [join](label-join.md) took 193 s on 48 workers and about $0.3 (measured). It
exchanged 72 GB of keys with 249,000 GETs. The whole job may cost $0.45, so the aim was $0.10 and 40 s. A placeholder row id also sent all
its copies to one owner, which ran out of memory: 130M copies cost five times the bill, and 400M failed the run.

**The aim is missed.** The changes below took the simulated join from $0.26 for 53 s to $0.16 in 59 s, or $0.19 in 39 s, and
[later ones](join-on-uneven-hosts.md) to $0.14 in 55 s. Dollars are list prices. Measured figures are from three cores of a machine with a load of 55 to 70 on 32 cores, so their CPU times are high and noisy.

## The roofline

Projected for 5.17 billion records with 38 stored bytes of id and time each. A worker of 1,024 MB costs $0.0000167 a second, and has
0.58 cores and 78 MB/s in each direction. Its link then allows 280 ns of CPU per row, and a GET costs as much as 1.9 MB.

| Part | Least | Why | Simulated on 100 × 1,024 MB |
| --- | --- | --- | --- |
| Downloading ids and times | $0.042 | 196 GB | $0.050, limited by the CPU |
| GETs of the input | $0.010 | One for each row group | $0.010 |
| Uploading records | 0 | It can overlap with the download | $0.008 for each worker's last task |
| Downloading records | $0.015 | 68 GB | $0.015 |
| GETs of records | $0.014 | 190² pairs, for the tasks that fit | $0.016 |
| The owners' CPU | 0 | It could overlap with their download | $0.008 |
| The launch, and waiting for the slowest | 0 | | $0.015 |
| Outputs, heartbeats and usage records | $0.003 | Three PUTs for each shard | $0.019 |
| Polls of outputs, claims and commits | 0 | | $0.015 |
| An hour of storage | $0.002 | | $0.002 |
| **All** | **$0.086** | | **$0.158** |

So $0.10 leaves almost nothing for coordination. Any exact join of these ids costs at least the first two lines, $0.052.

## Fewer bytes for rows without an event

Over 90% of the rows match nothing and have no duplicate, and their owner needs neither their time nor their position. But only the
owner can tell which rows those are. Each design that omits them therefore needs a second look at the source's records.

| Design | Bytes per record | Bill beyond the input, projected | Verdict |
| --- | --- | --- | --- |
| Whole records, once | 13.2 | $0.074 | Kept |
| Sorted 40-bit fingerprints, then the candidates' records | 3.3 | $0.103 | Rejected |
| The same, with relays for the fingerprints | 6.6 | $0.101 | Rejected |
| A filter of the events, and sorted 87-bit hashes for the other rows | 8 | | Rejected: a duplicate still needs both times |
| Key ranges that prove uniqueness | 0 | | Rejected: random ids have no ranges |

`python -m benchmarks.join_designs` has the model. None of the rejected designs was built. Fingerprints save $0.015 of transfers, but
every source must keep its records until the second look, or download the input again for $0.05. So all 68 GB must be in memory at once,
which takes twice the workers, and each of those waits at four more barriers. With a small quota they do not fit at all.

I expected fingerprints to win. Bytes turned out to be cheap, and workers that wait and requests dear.

## What changed

| Change | Measured | Its own gain, simulated on 100 × 1,024 MB |
| --- | --- | --- |
| A worker holds one task instead of five | 749 MB for tasks of 300 MB | Tasks of 360 instead of 107 MB. Against 400 shards, 200 save $0.059. The 700 that the old rule gives were too slow to simulate |
| Fewer polls and searches | | 155,000 → 102,000 GETs, $0.021 |
| Columns of Elias gamma codes instead of whole bytes | 14.8 → 13.3 bytes per record with 200 owners, and a reply from 8 to an estimated 2.5 | 3.8 s, $0.009 |
| Less CPU | In ns per row: reading 183 → 158, source 90 → 56, owner 70 → 53 | 3.8 s, $0.007 |
| A Parquet gap of up to 1 MB is downloaded | One GET less per row group, if small columns separate the id and the time | None with this generator |

The gains of the codes and the CPU are means of three seeds, whose bills range over $0.006.

- **Memory.** Parts were joined from small chunks and then copied twice. Each now grows in its own mapping, and is uploaded from there.
  The owner's table had a slot for every row. Now two passes over the keys tag the candidates, and the filter is freed before the table
  exists. With many candidates there are several passes, so the memory no longer depends on the duplicates or the click rate. The rest
  of the factor of five was for a takeover, which now discards an owner's records instead (`worker/rounds/large_tasks.py`).
- **Polls.** Each idle worker searched all others for a task to steal, which is quadratic too. An owner that was still downloading looked
  overdue, so its monitor sent a HEAD for each queued GET. An early owner polled 48 missing sources. Now a thief samples 8 workers, an
  owner polls 12 sources until they exist, and a wait is not overdue while its queue advances.
- **CPU.** A NumPy test for exponents in text ids took about 30 ns. Owners counted times by sorting them, and the commit summed 200 such lists in
  the same way. Both now add to an array.

| Fleet and shards | Before | After | The planner |
| --- | --- | --- | --- |
| 48 × 1,769 MB, 288 | 99 s, $0.221 | | |
| 46 × 1,024 MB, 184 | | 111 s, $0.137 | |
| 100 × 1,769 MB, 300 before and 100 after | 53 s, $0.258 | 57 s, $0.204 | 59 s, $0.199 |
| 100 × 1,024 MB, 200 | | 58 to 60 s, $0.154 to $0.160 | 61 s, $0.147 |
| 200 × 1,024 MB, 200 | | 39 s, $0.194 | 38 s, $0.174 |

These are from `python -m benchmarks.simulate_keyed_exchange`, with an hour of storage instead of the day that it prints. Its hosts are
equal, and its input takes 25,000 GETs, so it is too optimistic for both versions: the first row's real run took twice as long.

Real workers on one machine show little of this, because 12 shards have few requests. On 45M impressions and 2 × 1,024 MB,
`python -m benchmarks.join_workers` alternated three times (measured):

| | Seconds | CPU, ns per impression | GETs | Peak, MB |
| --- | --- | --- | --- | --- |
| Before | 28.1, 28.6, 28.0 | 473, 520, 537 | about 1,300 | 537 to 542 |
| After | 27.3, 28.7, 28.9 | 471, 475, 480 | about 1,110 | 490 to 496 |

In one process, `python -m benchmarks.label_join` took 308 and 293 ns before, and 297 and 214 ns after, with DuckDB's flags. The workers'
other 200 ns are spread over the event loop, page faults, the HTTP client and 300 small files of events.

## Frequent keys

A source groups each block's keys only if a counter of their hashes exceeds 8, which takes 2 ns per row.
[The design](../docs/design/join.md#frequent-keys) says what it then sends.

| Option | Verdict |
| --- | --- |
| A cache of recent keys | No bound: two frequent keys can evict each other, and descending times replace the entry in every row |
| A table of all keys of a source | It doubles the source's memory |
| Sending the duplicates' positions through the owner and the relays | A relay would hold those of 14 sources. They are a section of the source's own output instead |
| Spreading a key's events over all owners | Each would need the row, which no source knows to be affected |
| Recovering the id's text from its hash | That works only up to 16 bytes. The reader observes each batch's frequent values instead |

`python -m benchmarks.frequent_row_id` on 4 × 1,024 MB, one run each, with DuckDB's counts (measured):

| 420M records | Seconds | Peak, MB | Bill |
| --- | --- | --- | --- |
| 400M copies of one id | 55 | 717 | $0.0064 |
| Distinct ids | 50 | 780 | $0.0060 |

The copies cost 1.08 times as much. They are no cheaper, because the slots are planned for distinct ids and are transferred with their padding.

## The barriers

At full size on a cluster of shared machines, 200 × 1,280 MB took 204 s and $1.25, where even hosts simulate at 35 s and $0.21 (measured).

| Observation | Cause |
| --- | --- |
| Half of the attempts at `keys` had ended at 70 s, 90% at 160 s and the last at 193 s | Every source read 920 to 938 MB, so none had more work. Adjacent ones were slow together, also when repeated. The input's machines had lost their page cache |
| $0.38 for waiting in `read for replies`, $0.15 in `read for answer`, and 300,000 GETs | All 200 workers waited at both barriers |
| 293 source tasks for 200 shards | A slow source was evicted, and then both the taker and the replacement repeated it |
| Owners computed from 159 s, and the round ended at 204 s | With one shard for each worker, an attempt that had lost was not cancelled, and its worker's owner task waited for it |

| Option | Verdict |
| --- | --- |
| **A launch for each [phase](../docs/design/join.md#phases) of the one round** | Chosen. A relaunched fleet already skips stored tasks, so the manifests, repair and garbage collection are unchanged |
| `keys` as a stage with its own commit | Not built. It has the same launches, but a round would read the uncollected outputs of its parent, and a replay would span both |
| Invoking the exited indices again within one launch | Not built. A worker could exit only if its wait is long, which would save the launches on even hosts. But each index would need a state between held and dead |

Simulated with `python -m benchmarks.simulate_keyed_exchange` and its `--no-phases`, one seed each, with an hour of storage. The slow
input is one of 16 buckets, which sends 100 MB/s to its 12 sources. The slow store is one of the run's 8 buckets, at 300 MB/s.

| Fleet | Hosts | Without phases | With phases | The planner |
| --- | --- | --- | --- | --- |
| 200 × 1,280 MB | Even | 35 s, $0.208 | 39 s, $0.199 | 40 s, $0.193 |
| 200 × 1,280 MB | Recorded | 49 s, $0.282 | 57 s, $0.208 | 69 s, $0.198 |
| 200 × 1,280 MB | Recorded, and a slow input | 541 s, $2.87 | 160 s, $0.262 | |
| 200 × 1,280 MB | Recorded, and a slow store | 81 s, $0.436 | 101 s, $0.434 | |
| 100 × 1,024 MB | Recorded | 76 s, $0.196 | 86 s, $0.165 | 83 s, $0.146 |
| 50 × 1,024 MB | Recorded | 149 s, $0.192 | 142 s, $0.156 | 121 s, $0.134 |
| 33 × 1,024 MB | Recorded | 171 s, $0.149 | 182 s, $0.148 | |

So phases usually cost 4 to 11 s, and pay from about 33 workers. Fewer workers have many tasks each, which stealing evens out. The planner's
time includes the slowest of the fleet's hosts, and its bill the typical one.

- **Evictions.** With the slow input, phases in which only the replacement repeats a task took 307 s and $0.401: the repeats still shared
  the slow bucket with the first attempts. Sparing a source whose neighbor is late too gave the 160 s, of which that bucket needs 120.
- **A slow store gains nothing,** because every owner reads from it, so all are busy for that time. At first 170 owners were replaced
  there, because a simulated download reported no progress until its end. Real ones do every 64 KB, and now those from a slow bucket too.
- **Memory.** A worker of 60 × 1,024 MB without phases ran out of memory after 11 takeovers (measured, cause not found). With phases, a
  worker holds no owner's records beside a source, and leaves a takeover to the replacement. The planned memory of a task also rose from
  1.6 to 1.75 times its records, for $0.004 (projected). Neither is confirmed to prevent that failure.
- **Cancelling the losing attempt** is in both columns, so its own gain is not measured. In the cluster's run it would have saved up to 33 s.
- **Real workers.** `python -m benchmarks.stage_fleets` on 20M impressions, with phases forced on 12 × 1,024 MB that shared three cores,
  took 19.8 instead of 13.5 s for the join, with the same digest (measured once). Phases have not been measured at full size.

## Failures

- A heartbeat's poll of the control log ended the worker that backs up a launch, and could have ended the launcher before its
  invocations. A kill at every write showed it. Such a worker now ignores the record of a newer launch.
- With 48 reads of equal sections, all ended at once. In the second between two such bursts the owner did not count as busy, so it wrote no
  heartbeat, and 40 owners were taken over. It now reads 12 at a time, and the permitted gap follows from their size.
- Postponing a wait's overdue time made the monitor take the square root of a negative number. Only a simulation with long tasks showed it.
- A second source that paused at 32 MB of free memory peaked at 987 of 1,024 MB, since its downloads continue. It now pauses at 128 MB.
- Under `chaos`, tasks of 230 MB peaked at 947 MB, probably because the tracebacks of failed requests held their bodies. A worker that is short
  of memory now collects garbage before a task. One run each then had 703 MB, and 906 MB with tasks of 340 MB, and the exact counts.

[The join on uneven hosts](join-on-uneven-hosts.md) continues from the full-size runs of this design, and lists what remains.
