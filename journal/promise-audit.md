# An independent audit of the promises

The random histories had found no violation, but they were written together with the workers'
assumptions: short tasks, short rounds and no threads. This audit read `worker/`, `protocol/`,
`storage/` and most of `service/` for ways to break a promise, reproduced each suspicion, and then
checked histories of real processes on new seeds.

It found no wrong model, lost version or mixed read. It found eight defects of liveness and cost.

## What is promised

| Promise | Source | Check | Outcome |
| --- | --- | --- | --- |
| One contribution per shard, and the reference digest | `promises.md` 1 | Checker and digest | Held |
| A committed version is never lost or changed | `promises.md` 2, 4 | Write history, `verify` | Held |
| Readers get whole versions in order | `promises.md` 3, `operations.md` | A concurrent reader | Held, but see defect 7 |
| Attempts and dollars are bounded | `promises.md` 5 | Scripted simulations | Defects 1, 2 |
| Recoverable faults only delay a run | `rounds.md`, `faults.md` | Chaos, outages, a low quota | Defects 3 to 6, 8 |
| Changed input fails the run and exports nothing | `promises.md` 1 | The command line | Held |
| `cancel` and `resume` do not change the bits | `operations.md` | 14 cycles in warm processes | Held |
| `prune` keeps what a run needs | `operations.md` | Simulation | Defect 6 |
| Objects are written once and describe themselves | `storage-format.md` | The checker's own decoder | Held |
| One verdict per run, and a registry without gaps | `nightly.md` | Reading only | Nothing found |

## Defects

All are fixed. The tests are in `tests/simulation/test_liveness.py` and `tests/worker/`.

| | Defect | Evidence | Fix |
| --- | --- | --- | --- |
| 1 | `max_cost_usd` was ignored whenever a round committed during the diagnosis | With a slow listing, a run over its limit ran all 60 rounds (simulated) | The stall for cost is unconditional |
| 2 | A task longer than the lifetime was handed over until `max_cost_usd`, because only takeovers checked `max_attempt_count` | 381 invocations of 3 workers in 2,060 s, and still running (simulated) | A handover checks it too |
| 3 | The watchdog restarted a healthy fleet in a long merge phase, whose short tasks write no heartbeat | 5 of 6 fault-free jobs with 1 worker and 60 to 300 large shards (simulated) | A long round that finishes tasks writes heartbeats |
| 4 | A new fleet repeated the stored tasks of its first round | One restart took a job from 181 s to 315 s (simulated) | It checks for each output first |
| 5 | Three restarts stalled a round although each stored new outputs | Simulated | A new output resets the count |
| 6 | A worker waited for a bundle that `prune` had deleted after the commit | Simulated with one worker | It reads the slices |
| 7 | `iterate_versions` raised after 30 s of an outage that the run survived | A 55 s outage on real processes | It retries for the stall timeout |
| 8 | An exit during the load of a warm start left threads waiting for the closed event loop, with a whole replica | 20 of 20 attempts on real threads | The invocation closes their `ThreadBridge` |

Wrong guesses: PyTorch's global random state is safe from a thread of an earlier invocation, because
a process-wide lock guards it. Ordinary exits do not double the replica in a warm process: over 14
cancellations at 50M parameters, the peak was 912 to 977 MB cold and 1,077 to 1,292 MB warm
(measured).

## Histories

Measured, once each. All but the first two rows use 1.5M generated rows with skew 1.5, drift and
campaign order. All runs but the last row's ended with the reference digest and no violation.

| Scenario | Runs |
| --- | --- |
| Chaos, 52 shards on 40 workers (before the fixes) | 4 |
| Random simulated histories, seeds from 500,000 (no violation; those with changed input fail) | 2,000 |
| Chaos, 50M parameters, 6 workers with a 30 s lifetime | 2 |
| Chaos, 5M parameters, 56 shards on 8 workers with a 25 s lifetime | 1 |
| A 55 s outage, after which the non-core workers are replaced | 1 |
| 40 workers under a quota of 3 | 1 |
| Roots of the launch tree killed, a corrupt bundle, the committer killed | 1 |
| An input overwritten in place, appended to, deleted or replaced: `failed`, exit status 2, the file's name, no model, no worker left, versions that verify | 4 |

## What faults cost

Measured with `python -m benchmarks.fault_cost` before the fixes, in three pairs that alternate with
the fault-free job. Dollars are computed at list prices. The 32-core machine had a load average of
25 to 77, and the fault-free bill alone varied from $0.057 to $0.070.

| Variant | Job | Result |
| --- | --- | --- |
| `kills`: 2 of 40 workers | 1M parameters, 2M rows, 12 rounds of 1 s | Bill × 1.03, 1.09, 1.06 |
| `paused`: one worker for 60 s | The same | Requests −$0.0005, −$0.0002, $0.0000 |
| `invisible`: one output is 60 s late | The same | Requests +$0.0087, +$0.0079, +$0.0093; bill × 3.0 to 3.4 |
| `handover`: all 8 workers | 5M parameters, 48 rounds of 0.6 s | Slowest round +0.75, −0.27, +0.09 median rounds |

The last row compares the slowest rounds of a pair. Against its own median, the slowest round with
handovers is 1.65, 0.98 and 0.93 rounds longer, and the fault-free one 0.90, 1.03 and 0.94.

At 300 workers (simulated, one seed), a paused worker adds $0.005 of requests. An output that is
60 s late added $0.056, over the target of $0.05. Now the workers that begin their search late also
pause 5 s longer between searches, which gives $0.045. It lengthens the recovery from a 55 s outage,
in which 292 workers exit, from 34 s to 36 s.

## Left open

- That recovery is slow: 8 core workers take over and restart the other indices one by one.
- A cancellation in the instant in which a training thread requests its first batch may leave a
  cancelled read in the prefetcher. By reading, the worst outcome is a crash and a takeover.

## The second audit

After commit 46ad04f, the start-up, the memory budget, the undo log, the kernels, polling, handover
accounting, the merge rule and the store emulator changed. The second audit read those changes and
checked new histories. It found one defect, and no violation of a promise. All figures are measured,
once each, after the fix, unless they are labeled as simulated.

### The defect: a heap overflow in the parser

The tokenizer stores the delimiters of a 64-byte vector in groups, and the array has spare elements
for the excess of a malformed row. Tuning raised the group from 8 to 10, so a vector could take 70
elements, while 64 were spare. More than 60 delimiters in one vector near the end of a row then
wrote up to 3 kB past the array. Rows with 300 extra tabs aborted the process with glibc's
"corrupted double-linked list". The spare count now follows from the group size, and
`test_excess_delimiters_write_nothing_past_the_separators` fails without that. No test had looked
at the memory after the array.

### Kernels

Both comparisons are with commit 46ad04f. The tables, logs, workspaces and inputs of the new kernels
began or ended at an inaccessible page. No case differed in a bit or an error message, or faulted.

| Kernels | Cases | Covered |
| --- | --- | --- |
| Parsing | 6,000 | 1 to 9,999 fields, 0 to 200 rows around the block size, three quotings, malformed and overlong rows, row starts |
| Training, undo, merge, evaluation | 1,500 | `fm` and `linear`, both logs, 1 to 4,097 hash buckets, 1 to 10,000 fields, 0 to 97 rows, one hash bucket in all fields of a row, sampling, L2, a failing row source. The merge rule had its constants for many clicks |

### Histories

The first eight rows use 1.5M new rows with skew 1.5, drift and campaign order, or a part of them.
They ran on a copy of the source that counted the paths taken, and hashed the whole table before
and after every training task. Every run ended with the reference digest, verified and passed the
checker.

| Scenario | Runs | Paths taken |
| --- | --- | --- |
| Chaos, and rounds interrupted at random times by a hook; 2 shards per worker; `fm`, `linear`, float32 | 3 | 55 interrupted training tasks |
| A corrupt contribution or a late write in every round, with slow links; two runs with chaos | 7 | 8 interrupted training tasks |
| Chaos with 50M (`fm`) and 25M (`linear`) parameters on 2 lean workers | 2 | 46 own slices not cached |
| Chaos with a lifetime of 8 s | 2 | 15 and 16 generations |
| Chaos with 16, 3 and 1 shards on as many workers | 3 | Eager polling |
| A kill in every round, and kills in the first 1.5 s of invocations | 1 | 14 kills |
| Warm starts with chaos and kills in round 1, and their fault-free bases | 2 + 2 | 30 slices downloaded before the kernels |
| Chaos on shuffled plain and gzip text with excess delimiters | 1 | Staging, skipped rows |
| `chaos_sweep seeds --first-seed 7000` | 20 | 9,631 faults |
| Chaos, 5M parameters, 56 shards on 8 workers | 1 | Two levels |
| A 55 s outage | 2 | 2 and 4 workers exit with an error after their retries |

The first eight rows have 3,197 faults, 7,749 writes, 184 version reads and 6,007 status reads. In
them, 193 chunks and 110 slices were requested before the kernels were loaded. The table was
unchanged after all 63 interrupted tasks. 55 of those had already changed rows, 36 with the inline
log.

Also: 10,000 simulated histories have no violation. Input that is overwritten, appended to, deleted
or replaced still fails the run and exports nothing. 14 cycles of `cancel` and `resume` at 50M
parameters give the reference digest, with peaks of 746 to 807 MB cold and 929 to 1,370 MB warm.

Every changed fault test is as strict as before. `test_permanent_failure_stalls_and_resumes` only
gained assertions, and `test_concurrent_creates_have_one_winner` no longer retries.

### What went wrong in the audit

- Corrupt contributions were meant to interrupt training, and without chaos interrupted none in
  three runs. Only 8 tasks were interrupted without the hook.
- In a first sweep, seeds 7005 to 7013 stalled in round 0 with `ModuleNotFoundError`. The kernel
  comparison had replaced a class in the same copy of the source, and Numba had pickled the
  replacement into its cache index. The whole sweep was repeated on a clean copy.

### Left open

- `pages.py` has no lock around its reservations. By reading, only the serial thread of an
  invocation maps pages, so a race needs a thread of an earlier invocation at the same instant.

## The third audit

After commit 648c8c9, slices are merged in place, large objects are uploaded without a copy and read
in ranges, round 1 trains on a packed table, and the kernels, their cache and the start-up changed.
The third audit found two defects and no wrong model. All figures are measured, once each, after the
fixes, unless they are labeled otherwise.

### Defect 1: corruption in transit failed a run

A section above 8 MiB is read in ranges, but has one checksum. One corrupt response failed the whole
pass, and after six passes the error counted as corruption at rest. With many ranges that is likely:
the run ended as `failed`, which `resume` cannot continue, and called an intact version damaged.
That broke the promise that recoverable faults only delay a run.

The random histories had missed it, because their sections are a few hundred bytes. Now, after a
mismatch, each range is read until two reads agree. A read without corruption is unchanged.
`test_corruption_in_transit_of_some_ranges_is_not_damage` fails without that.

| Check | Before | After |
| --- | --- | --- |
| Histories with a violation, with `MAX_READ_SIZE = 24` and seeds from 700,000 (simulated) | 5 of 3,000 | 0 of 10,000 |
| Runs or readers that failed: one shard of 40M parameters, 10% of slice GETs corrupt | 3 of 4 | 0 of 4 |

A checksum per range would avoid the second pass, but changes the format for a rare event.

### Defect 2: two threads could get the same pages

The second audit left the reservation in `pages.py` without a lock, because one thread mapped pages.
Now merges and large downloads map them too. Two requests of a matching size at the same instant
both got the reservation, so a payload could have overwritten the table. By reading, that needs a
`linear` model and a payload of 12 to 16 bytes per parameter. No job showed it.
`test_concurrent_requests_do_not_share_reserved_pages` forces the interleaving.

### Why merging in place is safe

- A state enters the cache only when its key exists, and leaves it before a merge writes to it. An
  abandoned merge therefore owns its buffers, and its repetition downloads the parent.
- An abandoned upload can send overwritten bytes, but the store accepts them only if `prune` has
  deleted the key. No reader accepts them: they fail their checksum, and the version has a marker.
- Ranges from two objects with the same key fail the section's checksum.

### Bits

All comparisons are with commit 648c8c9, and no case differed in a digest, a metric or an error
message. The first two rows ran on the host's CPU, `generic` and `x86-64-v3`, with separate caches.

| Check | Cases | Covered |
| --- | --- | --- |
| `train_reference` on new logs | 39 | `fm` and `linear` with 1, 2, 8 and 64 shards, L2, negative sampling, float32, 500 to 9M hash buckets; 3 `dcn` jobs |
| The second audit's kernel cases, with new seeds | 2,000 | A packed table whose first task fails, and inaccessible pages around the arrays |
| A small holdout, staged then and split by byte range now | 800 | Quoted line breaks, three quotings, BOM, CRLF, empty files, malformed rows, more shards than rows. 122 are refused |

20 more such holdouts gave the reference's result or error on real workers.

### The kernel cache

Each of the 44 kernels loads alone in a new process, and all load from 8 threads in random order (20
processes). A loaded kernel still raises its `AssertionError`, `ValueError` and `MemoryError`. Five
jobs have the reference digest: workers with an empty cache, with about half of it (twice), with a
read-only one, and with an empty read-only one. These checks preceded the fix of defect 1.

### Histories

The first row uses new rows with skew 1.5, drift and campaign order, on a copy of the source that
counted the paths taken. Every run ended with the reference digest and verified. The first two rows
also passed the checker.

| Scenario | Runs | Faults |
| --- | --- | --- |
| Chaos or scripted faults on 1 to 56 shards and up to 50M parameters, most with slices above 8 MiB: kills in round 1, late, reset and paused slice uploads, rounds interrupted by a hook, warm starts (and 2 fault-free bases), 5 one-shard jobs, `dcn` | 23 | 1,452 |
| `chaos_sweep seeds --first-seed 9000` | 20 | 9,646 |
| Chaos and continuous `prune`, with three models in the same warm processes | 3 | 376 |
| 14 cycles of `cancel` and `resume` at 50M parameters: peaks of 716 MB cold and 769 MB warm | 1 | |

The first row has 5,466 writes, 95 version reads and 6,383 status reads. Its workers abandoned 32
merges and 103 large uploads, read 618 sections in ranges, and took 272 parents from the cache and
510 from the store. 20 training tasks were interrupted after changing a packed table, and 11 after
changing a filled one. The same scenarios also passed with other seeds before the fix of defect 1.

10,000 simulated histories have no violation. Input that is overwritten, appended to, deleted or
replaced still fails the run and exports nothing.

### The changed tests

The old `test_a_persistent_failure_stalls_and_resumes_to_the_reference` was wrong. It required the
stall to name round 2, but a client that loses the store can name only the round after the last
commit that it read. At 648c8c9, 11 of 30 seeds named round 1. The new case with rounds of 2 s names
round 2 on 30 of 30 seeds at both commits, and fails if the named round is off by one in either
direction. The old scenario remains, with all its other assertions.

The simulation became stricter: its models destroy a writable parent, and its store reads an
upload's buffers only when it applies the request.

### Left open

- `simulate_faults` never reads a section in ranges. Only scripted tests lower `MAX_READ_SIZE`.
- The emulator receives a late write before it holds it, so only the simulation sends overwritten
  bytes.

## Audit of repair, limits and row order (532ffdb)

### Method

A recording proxy that shares no code with the product stood between all processes and MinIO. It
returned 503, returned 500 after applying a request, dropped requests and responses, delayed writes
by up to 12 s, and inverted bits in uploads, downloads and listings. Meanwhile workers were killed
and paused, records and slices were damaged at rest, and `cancel`, `resume` and `prune` ran from the
command line. A status poller and a version reader used the API. Five cores carried up to 13 such
scripts at once. Reading the new mechanisms suggested the scripted races. All figures are measured.

The first version of the random scenario was too weak: its run was nearly over before the first
blocking command returned, so it replayed nothing. Commands now run in threads, and seeds 7 to 13
also damage up to two versions at their commit.

| Promise | Check | Outcome |
| --- | --- | --- |
| 1, 5: the reference digest | Result and export of 13 seeds, with 117,000 requests, about 4,400 faults and 65 replayed rounds | Held |
| 2: a commit is never lost | Each of 836 status reads lies between the commits before its start and before its end. `verify` passes after `resume` and `prune` | Held, but see defects 2 and 3 |
| 3: whole versions in order | 350 version reads equal those of a fault-free run | Held |
| 4: stale writers change nothing | Every record ends with the bytes that were first stored | Held |
| Success and cancellation are one decision | A delayed `succeeded` record reuses the deleted key of a cancellation | Held, and nothing was promoted before `resume` |
| A replay survives `cancel` and `prune` | Both in the middle of a replay from version 0 | Held, but see defect 4 |
| `prune --all` spares a live upload and finds a dead one | One slow and one suspended submission | Held, but see defect 5 |
| The bill is 0.8 to 1.2 times the limit | Kills and a replay from version 0 | 0.98 and 0.88. In the second run the bill had 13% less for requests than the proxy counted |
| A stall is reported within the timeout plus 30 s | Every upload of one slice is altered, timeout 15 s | 24 s and 41 s, with the key. See defect 7 |
| Sorted logs lose under 1% or keep 90% of the gain, and drift loses nothing | 17 generated layouts of 200,000 rows, and 3 of Criteo | 16 held. Defects 1 and 6 |

### Defects at that commit

| | Defect | Evidence |
| --- | --- | --- |
| 1 | An input that is only partly sorted by the label keeps file order with no note, because only the total number of label changes is tested | 20% of the clicks in a last file: log loss +39%, worse than the base rate. Last 15% of the rows sorted: +10%. Last 40%: reported as divergence |
| 2 | A `prune` that read the control log before a repair began deletes the slices of its replay | `resume` exits with 0, and `export` finds the version damaged |
| 3 | `prune` treats a listed replay record that gives 404 as absent | It deletes the only intact copy of the final version |
| 4 | `cancel` does not stop the repair of a run that has succeeded | It exits with 0, and all 8 rounds are replayed and billed |
| 5 | A client that dies between its spec and its index marker leaves its uploaded logs for good | Neither `list` nor `prune --all` finds them with the clock 30 days ahead |
| 6 | A feature that alternates in blocks makes drifting rows shuffle, even with a later holdout | Two values in blocks of 5,000 rows: log loss +7.2% against file order |
| 7 | A shuffled task that outlasts the lifetime stalls, and the reason suggests memory | 5 epochs of 400,000 rows on loaded cores, 15 s lifetime: version 0 after 9 invocations. File order took 22 s and $0.0008, and shuffled with 900 s took 90 s and $0.012, at list prices |
| 8 | `test_the_cost_limit_stops_a_run_that_commits_during_the_diagnosis` injects nothing | It delays listings of `reports/`, and the meter now lists `usage/`. In the other 50 scripted tests that were run, every kind of fault fires |

### The tests that changed between d092141 and 2c9eede

| Test | The old one | The new one |
| --- | --- | --- |
| A result after a cancellation | Wrong: it accepted success after `cancel` | Stricter: it requires `resumed`, then `succeeded` |
| Changed input | Outdated: it required `failed` | Stricter: the stall's reason, then the reference digest |
| `test_503_read_as_absent` | Outdated: backups and listings mask a bug in one GET | The same assertion on a wider planted bug. The narrow bug is left to `test_an_unavailable_store_is_never_an_absent_object` |
| Multipart upload, failed upload | Outdated: `upload_file` is gone | Stricter on bytes and retries, and also on MinIO. The assertion that the emulator bills 4 PUTs for it has no successor |
| Conformance read after a refused write | Plausibly wrong, since one call has no retry. It passed 3 of 3 times here | The same assertions. Reuse of that connection is no longer checked for any store |
| `test_resume_applies_new_settings` | Outdated: the submission now has a cost | As strict: `spent_usd` is unchanged, and the run is under its limit after 10^6 idle seconds |
| Zeroed labels at night | Outdated: such training rows are refused earlier | As strict |
| `checked_run` | Outdated: it had no damage at rest | As strict: it resumes before `verify` only after damage |
| Checker: a record created again | Outdated | Excused only after damage to that key, and reads are checked against the first bytes |
| Checker: replays | Outdated | Replayed slices must have the committed bytes. Loose: damage to any version excuses a replay of any rounds, at any later time. A finished run is repaired only after the faults end, which hid defects 2 to 4 |
| All others | Renamed faults, moved helpers, reserved ports, added cases | As strict. Seeds that need PyTorch are skipped without it |

| Narrowed draw | Verdict |
| --- | --- |
| One epoch and 900 s for 400,000 rows | It hides defect 7 |
| No `max_attempt_count = 3` behind a quota | It hides no wrong result. With a quota of 1 and a 10 s lifetime, 9 workers stall at 3 attempts, and 24 stall with default limits. Both name the quota and succeed after `resume` (simulated) |
| The write probe is not deleted | It hides nothing: refusing the bucket is the safe result |

## Partial repetition (45ae3b3)

Measured once each, with the same proxy and MinIO. A retail job of 40,000 rows (2 shards, 3 rounds)
had the reference's digest, metrics and segment metrics after 86 faults: 503s, lost responses and
corrupt downloads. The Criteo pair on 8 shards, without faults, had the reference's digest and
metrics, with a log loss of 0.46947.

The random scenario has no verdict: a 70 s timeout of the audit stopped MinIO under seeds 201 and
202. The scenarios for cost, stalls, stale success, a cancelled replay and a live upload did not
run. The multipart billing assertion is still missing, and the checker's rule for replays is still loose.

The audit's whole runner was then repeated at commit 820c711, by the author of the last fixes, with the fresh seeds
201 to 204. All 105 checks passed, with about 48,000 requests and 2,500 faults in the four random runs.

## Audit of the overlapped commit and the one reader (04361ce)

### Method

The recording proxy stood in front of MinIO again, with a new checker of its history: no output precedes its
parent's manifest, no manifest precedes its slices, and all attempts of a key have the same bytes or
digest. A poller read the status and the newest version. Every run had to end with the reference's digest,
metrics and export. Ten cores carried ten scripts at once. All figures are measured, once each.

| Check | Count | Outcome |
| --- | --- | --- |
| Scripted races: a held or refused manifest with `cancel`, `prune`, kills and damage; manifests of two generations; a paused committer; a lone shard with corrupt outputs; lost set-aside rows; spares; the preload; a starved worker | 17 runs | Held, but see defect 1 |
| Random store faults, kills, pauses, duplicates, damage at rest and concurrent commands, on 1 to 70 shards | 6 runs | Held |
| `chaos`, a 25 s lifetime and kills inside files, on 66 to 662 MiB of text, gzip, zstd, Parquet and JSON lines, with 2 to 66 shards and no patched constant | 9 runs, 170 kills | The reference digest, and exact row counts |
| Gzip and zstd logs with a wrong checksum, a missing trailer or a truncated end | 6 | Exit status 2 with the file's name, and no model |
| New, continued and abandoned cursors in seven encodings of 1.3M rows | 115 tasks | The same rows |
| Parquet pages against pyarrow's decoder: 3 writers, 20 types | 250 files | The same rows |
| The Criteo pair with 1 and 8 shards | 2 runs | The reference digest, log losses 0.46881 and 0.46967 |
| Registries of d092141 and f01f175 | 2 | The same predictions, and two more nights with warm starts |
| The reproductions of the repair, meter and stall faults of f01f175 | 15 scripts | As expected. A damaged run of d092141 is refused by its kernel version |

In all, that is 212,000 recorded requests, 6,300 faults, 686 status reads, 186 version reads and 51 replayed rounds.
Two scripts needed corrections of their own. A repetition at 3d7a12f, with at most 36 shards in the random runs,
passed all 54 checks, with 145,000 requests and 6,100 faults.

### Defects

1. One spare stood in for both copies of a record. After both had been corrupt, `resume` left one intact
   copy and `verify` passed, so the next damage lost the record. Each copy now has its own spare.
2. `test_a_prune_between_the_commit_and_the_update_phase_does_not_stall_the_run` and
   `test_worker_that_has_derived_another_manifest_stores_nothing_on_it` had been rewritten for the overlapped
   commit, and passed with their guards deleted. Both now fail without them. The other changed tests are as
   strict as before, including the two with `LOST_SLICE`, whose attached variant also replays if the deletion is early enough.

A wrong guess: a run with four kills seemed to stop at 0.77 of its cost limit. With an external store, the reported
bill lacks the requests of killed workers. With the proxy's count, a repetition that reported 0.75 had spent 0.94.

### Left open

- A heartbeat that states a past time is trusted. With clock errors of 45 to 105 s, a live worker lost and reclaimed
  its index about every 3 s, which cost invocations and changed no bit. The cause is from reading `_read_write_time`.
- `verify` does not report a damaged backup while the first copy is intact. `resume` restores it.

## Repetition with tuning, ranks and rollbacks (e9b0be7)

Measured once each. No check found a wrong model. 4 tuned jobs under `chaos` had the reference digest and exports with the
evaluation's log loss, and 180 racing registry commands with 87 kills never reused or lowered a number. Of the 54 checks above
(150,000 requests, 6,300 faults), 51 passed, and one passed after an update of its script. The other two:

- A manifest that could not be written was reported after 64 s, against a bound of 45 s. A restarted fleet's tasks ahead of
  that commit counted as first attempts. They are now retries, and 6 repetitions took 32 to 44 s.
- One invocation raised a `StoreError` under random faults, in a run with the right result. The cause is unknown.

Of 10,000 simulated histories from seed 3,000,000 (6,000 before that fix), seed 3006815 has a violation, which is open: under a quota of 1,
the only worker exits as starved, and the run counts as running for 161 s without progress. It then succeeds.

## The repeat after that fix

Commit 57eb216 passed 53 of 54 checks, with 6,058 faults and no wrong model. The other one reported a stall after 46 s instead of 45 on an overloaded machine, and after 31 to 32 s in four runs on an idle one.

The fix is incomplete (simulated). If a manifest's PUT fails for good, a successor's training ahead of that commit still counts as a first attempt. With `lifetime_seconds` at or below `stall_timeout_seconds`, no stall was recorded in 1,500 s. With the defaults it is on time, and up to 16 s late after a kill.

Using `get_unconfirmed_round_index` in the two remaining places of `worker/liveness/claims.py` and the one of `heartbeats.py` corrects all 14 scenarios that were tried. That is not applied yet, because it also lowers the round of a claim, which the eviction checks read, and that effect is untested.
