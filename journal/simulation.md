# Deterministic simulation and the history checker

## Problem

Fault tests on real processes take many seconds each and cannot be replayed. Rare interleavings
need thousands of histories, and a checker that reuses the protocol's code repeats its mistakes.

## Design

- **An event loop of its own,** about 100 lines. Every callback belongs to a process through a
  context variable, so a pause holds all callbacks of one invocation.
- **A kill cancels the tasks and refuses their further requests.** Dropping the tasks instead was
  rejected without a trial: their `finally` blocks would run whenever the garbage collector does.
- **Scaled payloads.** Real sizes would keep about 20 GB alive at 300 shards (projected). One byte
  stands for 256, and three constants that are compared with buffer lengths are scaled with it.
- **A random subset of fault kinds per history,** so that frequent faults do not mask rare ones.

## Histories and timing at commit 6e5fc39a

| Faults | Share of the histories | Requirement |
| --- | --- | --- |
| Mild: kills, pauses, errors, corrupt transfers, 404s of up to 3 s, orphaned writes, and a damaged or deleted record | Three in four | The run must not stall, unless the invocations of a resume are rejected, or one task takes a whole lifetime after the faults have ended |
| Also severe: long outages, repeated kills, 404s of up to a minute, and damaged or deleted slices and logs | One in four | The run may stall, but must succeed when it is resumed |
| In addition, one kind of write fails or hangs until long after the stall timeout, mostly with lifetimes below that timeout | One in eight | The same, and the stall is reported on time |
| In addition, orphaned writes of outputs and replay records, with damaged slices and logs | One in ten, except with the `trace` model | The same |
| In addition, a worker cannot reach the bucket of the records | Three in a hundred | The same |

| Part | Model |
| --- | --- |
| Request latency | The emulator's quantiles of S3. A request is executed halfway through its latency |
| Rate limits | 5,500 reads and 3,500 writes per second and bucket, with a burst of one second |
| Bandwidth | 78 MB/s per worker and direction, shared equally among the worker's requests |
| CPU | One vCPU per 1,769 MB, shared equally among steps. Each step's time is an assumed option, and requests take no CPU time |
| Functions | A cold start of 0.3 to 0.9 s, a quota with a queue, the lifetime, and the watchdog every 60 s |
| Payloads | One real byte stands for `byte_scale` bytes. Records and headers are not scaled |

## What it found

The first 10,000 histories (simulated; 509 s on 5 cores, measured) had no violation in a commit,
a write or a version read. Six failed the check of the final state, for four reasons:

| Histories | Cause | Fix |
| --- | --- | --- |
| 1 | At the quota, the scheduled watchdog held the only slot while it observed the fleet that was queued behind it. After three restarts the run stalled | It leaves a fleet that was restarted in the last 15 s to the next check |
| 1 | With a low quota, the events of earlier launches took longer to drain than the inactivity timeout. Each restart added more, and no resume helped | The exit reports of those invocations postpone the restart |
| 3 | `follow_run` on a newly opened run read no manifest if the last control record had ended the run, so it reported `cancelled` for a run with a result | It reads the manifests first |
| 1 | LIST and DELETE had no timeout below the HTTP client's 15 minutes, so one lost response kept a worker billed | They are sent again after 10, 30 and 120 s |

The same seeds on the fixed code (352 s) showed one more: with delayed visibility, `prune` deleted
slices before its marker could be read, and a concurrent `verify` reported damage. It now reads the
marker back first. Each fix has a test in `tests/simulation/test_scripted_faults.py`.

## Speed

Measured once each, on one core of a busy machine: 134 s for the 300-worker job with 12 rounds, and
239 s and 1.5 GB for 1,000 shards with one round and one kill (605,000 requests).

## Wrong guesses

- The first checker counted every stall under mild faults as a violation, and flagged 3 of 200
  histories in which a client's resume had its invocations rejected. A simulated rejection stands
  for one that outlasted the SDK's retries, and `resume` reports that as a stall by design.
- The simulated HTTP timeout was first 60 s, which almost hid the missing LIST timeout.
- The planted unconditional write first went unnoticed: the scripted pause matched only
  conditional writes, so it never happened.
