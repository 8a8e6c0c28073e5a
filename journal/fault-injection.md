# Fault injection on real processes

## Problem

Takeover, handover, generations and the watchdog had never run on real processes. Faults had to be
scriptable, shared by several store processes, and recoverable at random for jobs of any size.

## Decisions

The alternatives were rejected by reasoning and not built.

**State in an append-only log.** Counters in shared memory would serve counts, but an outage, a
cut-off worker and a hidden key need variable-size state, and the report needs a record. One file
that each process tails gives all three, and survives the injected restart. With no rules, the
store never reads it.

**Kills and pauses begin in the store.** Only the store knows that a write is about to be applied.
It signals the worker's host over the bandwidth arbiter's connection and waits for the confirmation,
so "after the write, before the response" is exact. A closed connection ends its pauses; otherwise a
store restart would leave a worker stopped for its whole lifetime.

**Chaos has a budget per round.** A probability per request gives an 8-shard job almost nothing or
a 300-shard job a corrupt object in every generation. A rate per second can kill a single worker
more often than the watchdog's 3 restarts per round allow. So probabilities are high (1 to 4% of
PUTs), each commit renews a small count, and expensive faults back off exponentially. The cost: a
large job spends each budget early in the round, so its later steps get fewer faults. The scripted
kill sweep covers those.

**A restart keeps the listening sockets.** Closing them would give refused connections, but another
program could take the port. Open connections are reset, and new ones wait.

**The watchdog decides when a detached emulator stops.** The emulator may not import the protocol,
and an idle timeout of 10 s would end it before the watchdog restarts a dead fleet. When no worker
runs, it invokes the watchdog; two successful invocations with no Invoke request mean that no run is
left. After four of any outcome it gives up, for a permanent outage.

**The history is off by default.** It keeps a copy of every write, and serializes writes with a lock
so that their times are ordered. It has no reads, so the checker's rule against a worker that starts
late and redoes a committed round is checked only in simulation.

## Results

[Benchmark runs](benchmark-runs.md) has the measured sweeps. The 20 seeds injected 9,879 faults, with all 18 kinds in
every seed, among them 162 kills, 74 pauses, 61 corrupt objects and 52 store restarts. Each 8-shard
job got at least 14 kinds. Four more seeds with 8 shards on one worker passed in 43 to 62 s. No
history violated a promise.

A first attempt with 10 rounds was stopped as too slow for the loaded machine; one of its five
started seeds had hit the first bug below. A kill sweep with 2 workers was stopped by its 100 s
timeout: it kept losing both workers, and each loss waits for the watchdog.

## Bugs found

| Bug | Found by | Fix |
| --- | --- | --- |
| A 409 on the upload of an input file ended the submission | Chaos, seed 3 | Retry it like any other unconditional PUT |
| `wall_seconds` and the time of the last activity came from the committing worker's clock, so the first could be negative and a healthy run could be reported as stalled | Reading the code while adding clock skew | Use the store's `Last-Modified` if the two differ by more than 2 s |
