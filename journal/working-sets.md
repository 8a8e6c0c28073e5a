# Working sets in the protocol

## The problem

Every worker held the whole table. For the fortnight job (`deepfm`, 1B parameters, 64 shards, 128 rounds),
the planner projected 32 workers of 9,664 MB, 1,450 s and $8.37. Dollars are computed at list prices.

## Where the rows of a round come from

A round's responses come from the previous round. The first round, the evaluation and a replay have none.

| Option | Result |
| --- | --- |
| Make the responses part of the version | 64 × 128 × 14 MB = 116 GB to keep, verify and repair (projected). Rejected |
| Each worker downloads the slices, and selects its rows | 2.5 GB and 32 s per worker at 1B, and all merges since the checkpoint (projected). Rejected |
| Exchange the first keys in round 0, and the evaluation's keys in the last round | Three special cases, none of which serves a replay. The join already uses round 0. Rejected |
| **Any round can begin with a pull** | Two to four more barriers in two rounds of a run: about 2.3 s each on two levels (simulated). Chosen |

A round pulls if it is the first of its stage, or if its generation differs from its parent manifest's. A
damaged response then needs no repair, only a new generation. From scratch, round 1 could generate its rows
locally. That would save 0.5% of the fortnight job, so it pulls too.

## Steps and faults at commit 6e5fc39a

| Step of round `r` | Reads | Writes |
| --- | --- | --- |
| `contribution` | Its responses from round `r − 1`, and the shard's rows of rounds `r` and `r + 1` | The update, and the request for round `r + 1` |
| `partial-sum` | Those of a shard group | The sum of the updates, and the union of the requests |
| `next-rows` | Those for one slice, which it merges | A response to each input, with the slice's digest |
| `relayed-next-rows` | A slice group's responses to a shard group, and that group's requests | A response for each shard |

| Event | Response |
| --- | --- |
| A worker takes over a shard | It leaves the tasks to the replacement, which claims the index at once. It runs them itself only if none starts within 3 s |
| A worker replaces or succeeds another | It reads the shard's stored responses, and restores its slice |
| A relay is missing or corrupt after the commit | Each of its shards selects its rows from the owners' responses |
| An owner's response is missing or corrupt after the commit | The next round restarts in a new generation, and so pulls |
| A response names other slices than the manifest | The same |

## Against the broadcast

Measured with `benchmarks.working_sets.runs` on 32 idle cores: 48M rows with the fortnight job's ids, 16 shards
and workers, 8 rounds. Both updates gave the same digest in every pair.

| Model, workers | Broadcast | Working sets | The planner chooses |
| --- | --- | --- | --- |
| `deepfm` 200M, 3,008 MB, three alternating runs | 36.4, 31.5, 31.2 s; $0.035; 2,257 MB | 24.5, 23.9, 38.1 s; $0.030; 779 MB | Working sets |
| `fm` 20M, 1,769 MB, one run | 13.6 s; $0.013; 618 MB | 18.7 s; $0.019; 567 MB | Broadcast |
| `linear` 30M, 1,769 MB, one run | 14.7 s; $0.014; 837 MB | 17.7 s; $0.017; 564 MB | Broadcast |

The host withheld CPU time during the run of 38.1 s. **The broadcast stays:** a small table's quantized delta is
smaller than a shard's exact rows, and it needs no pulls. The Calder job keeps it.

## The fortnight job's training

Simulated with `benchmarks.working_sets.fortnight` of commit 4f0fb5a4, for one head and equal rounds. A shard has 610,000 rows and
1.25M keys per round. Sizes are measured, and CPU times are 1.5 times the measured ones, except that 0.45 s of
parsing are assumed. The gate is excluded, and so is the join, which adds 77 s and $0.29 at 1,769 MB.

| 64 workers of | Seconds | Dollars: functions, requests, storage | Round | From the encoded update to the next training |
| --- | --- | --- | --- | --- |
| 1,769 MB | 516 | 1.56: 0.95, 0.38, 0.23 | 3.93 s | 1.97 s |
| 3,008 MB | 478 | 2.05: 1.49, 0.33, 0.23 | 3.64 s | 1.94 s |

Encoding takes another 0.17 s, so a round spends 2.1 s outside its rows. The planner predicts 613 s and $1.83 at
1,769 MB (+19%, +18%), and 613 s and $2.62 at 3,008 MB (+28% each).

The 14 MB of a shard's rows cross a link four times, which takes 0.7 s. The other transfers take 0.3 s, the CPU
0.6 s, and the latency of eight requests in a row the rest. Storage counts a day for every written byte,
although most of them are deleted within two rounds.

| Attempt | Result (simulated) |
| --- | --- |
| One level for 64 shards, at 3,008 MB | 2.9 s instead of 3.6 s per round, but 9,700 GETs instead of 3,100: $0.0139 per round for both. At 1,769 MB: 3.2 s instead of 3.9 s, and $0.0111 instead of $0.0102. It changes the bits. Not adopted |
| Responses that skip the relay | Saves 0.46 s and adds 3,700 GETs, which is equal in dollars at 3,008 MB (projected). Not built |
| Parsing during the barriers instead of during training, at 1,769 MB | Training took 0.46 s less, and the barriers as much more, since they share the link and the CPU: 74.2 s instead of 74.8 s for 16 rounds. Reverted |

A kill two rounds before a checkpoint delayed the run by 6 s, and a handover of all workers by 3 s.

## The planner

Predicted and measured, with working sets, on the rows above. The memory model was corrected after these runs,
so they do not validate it. Its first version was 8% to 54% too high, because it counted four copies of each payload.

| Model, shards | Seconds | Dollars | Peak MB |
| --- | --- | --- | --- |
| `deepfm` 200M, 16 | 24.2/24.5 | 0.028/0.030 | 967/779 |
| `deepfm` 1B, 16 | 25.6/27.4 | 0.029/0.033 | 1,663/1,471 |
| `deepfm` 400M, 32 on 16 workers | 25.9/29.0 | 0.034/0.039 | 1,111/868 |
| `deepfm` 500M, 36 | 34.4/30.3 | 0.047/0.045 | 796/688 |
| `deepfm` 1B, 64 on the 32 cores | 40.4/49.1 | 0.110/0.130 | 759/725 |
| `fm` 20M, 16 | 18.5/18.7 | 0.018/0.019 | 785/567 |
| `fm` 400M, 16 | 24.1/28.5 | 0.021/0.025 | 1,075/824 |
| `linear` 30M, 16 | 14.0/17.7 | 0.014/0.017 | 687/564 |

At 4B parameters on 32 workers of 3,008 MB, two invocations exceeded their memory, as a
[takeover](bugs/takeover-loads-second-slice.md) then could.

## What the fault histories found

- A worker with several shards trained three of them before it listed the next keys of the first, because the
  row lock is fair. With a short lifetime it never finished a task. One lock now spans both scans.
- The manifest has the size of a response, which at first included the slice digests. A pull has none, so every
  replay computed another manifest.
