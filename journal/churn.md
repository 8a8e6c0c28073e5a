# Leases under churn

All figures are simulated with `python -m benchmarks.simulate_fleet` unless marked, with one seed unless a range is given.
Dollars are computed at list prices.

## Problem

On 64 workers, a job took 2.4 to 2.6 times as long if half of the invocations died within 35 s, and 7.7 times if all died within 60 s.
The platform reports a death only to the invoker, which is older than its child, and so under churn is often dead. Every other
death waited for timeouts of 5 s or more, and a round has four barriers in a row. A replacement that died before its claim was
invoked again only after 15 s.

## Options

| Option | Outcome |
| --- | --- |
| The attached client invokes and watches every worker | Not built. It does nothing for a detached or scheduled run |
| Shorter timeouts for missing outputs | Not built. They must cover the spread of real task times, which is a factor of 2 on noisy hosts, and they start only once the round is late |
| Leases all the time | Rejected: they add about 45% to the price of a worker of 3,008 MB (computed) |
| Leases only while deaths are frequent | Chosen |
| Every task on two workers while deaths are frequent | Built later, and not adopted: see [Standbys](#standbys). It is the only option that hides the repetition too, but it doubles the downloads |

Takers add deaths to one counter record, and raise its alarm count when the rate is high. Workers react to a change of that count, so
no clock is trusted. Polling the record every 2 s is the only cost without faults: 0.4% of the bill at 1,000 workers. A fleet of under 16
polls only after a death. Each index has three watchers, and one that already serves a second index lets the others go first.

A lease states its own timeout, from the holder's recent gaps, and a watcher never uses a shorter one than its own. Without the two
further rules that a slow read restarts the timeout and that an overdue poll suspends the alarm, a bucket that hung for 3 s caused
false takeovers in a test. An eviction is no death, and a live holder that was replaced retracts its own.

## Results

| Job | No faults | Half die within 35 s: before, after | All die within 60 s: before, after |
| --- | --- | --- | --- |
| `text-64` | 28 s, $0.12 | 69 to 75 s, $0.28; **52 s**, $0.28 | 219 s, $0.74; **63 s**, $0.34 |
| `parquet-64` | 19.5 s, $0.085 | 49 s, $0.19; **30 to 39 s**, $0.16 to $0.21 (three seeds) | 97 s, $0.33; **35 s**, $0.19 |
| `parquet-300` | 22 s, $0.47 | 85 s, $1.55; **47 s**, $1.22 | Not run; **65 s**, $1.66 |
| `working-sets` | 129 s, $0.27 | Not run; **184 s**, $0.39 | Not run; **609 s**, $1.59 |

The immediate reinvocation of a dead replacement was not measured by itself.

The targets were factors of 1.5 and 3. The first is missed: 1.6 to 2.1 with replicas. The second is missed with working sets, at 4.7,
because only a replacement that has restored the slice can continue. In the milder case, leases save time but hardly any money.

The wrong guess was that detection is the whole delay. In the traces a takeover now follows a death after 0.1 s if it is reported,
and typically after 0.7 to 0.9 s if not. But repeating a contribution takes 1 to 2 s, mostly for its download, and most rounds of 2 s have one.

If all invocations die within 20 s, `parquet-64` finishes in 150 s, after 723 deaths. Short lifetimes are far cheaper than deaths:
`parquet-64` takes 20.4 s with lifetimes of 15 s, and `working-sets` 150 s with lifetimes of 40 s.

Measured once on 16 real workers that shared fewer than three cores (`benchmarks.fault_cost kills --killed-percent 60`): 10 kills started
the leases, 5 of 16 takeovers were false and were reclaimed, and the digest was unchanged.

## Small fleets

These figures are from `python -m benchmarks.simulate_small_fleets`.

At first, leases did nothing for 2 to 8 detached workers that all die within 20 s: the whole fleet died before it had counted enough
deaths, and each restart counted from 0. A restart now counts as the death of every worker.

| Seconds for six rounds with tasks of 8 s, three seeds | 2 workers | 4 workers | 8 workers |
| --- | --- | --- | --- |
| Before | 595, two stalls | 542 to 693 | 715 to 889 |
| Leases | 595, two stalls | 601, 766, one stall | 622 to 739 |
| Leases, also after a restart | 269, 388, one stall | 220 to 507 | 353 to 487 |

One or two workers still often died before anyone could replace them. The watchdog then needed up to 90 s for each attempt, so two
failed attempts reached the stall timeout. It already invoked worker 0 of a restart synchronously. It now also replaces that worker
after each reported death, for up to 150 s and within the run's limits on attempts, cost and time without progress.

| Runs that finish, of ten seeds (median seconds) | Tasks of 2 s | 8 s | 14 s |
| --- | --- | --- | --- |
| 1 worker, before | 9 (69) | 4 (399) | 0 |
| 1 worker, after | 10 (56) | 10 (134) | 9 (360) |
| 2 workers, before | 10 (57) | 9 (334) | 2 (755) |
| 2 workers, after | 10 (57) | 10 (218) | 6 (577) |

Three of four attempts do not survive a task of 14 s, so some tasks reach `max_attempt_count` or the stall timeout, as documented.
A later count of two workers gave 29 and 22 successes in 100 seeds, before and after unrelated changes. Of 20 seeds, 3 finished with the default limits, 8 with
40 attempts, 9 with a stall timeout of 900 s, and all 20 with both. So every such stall is a declared limit. Ignoring those limits under
churn would remove the only bound on a task that always kills its worker, which looks the same.

## Standbys

**None of this section's changes is in the product.** On real workers they raised the bill, which counts more than time, and the random fault
histories have too few workers to activate them. `benchmarks/standbys/standbys.patch` has the code, written against commit d8dbdf71.

The traces of each step's last output showed three further causes.

| Cause | Change |
| --- | --- |
| Every barrier waited for a detection and a repetition | While the alarm is active, each worker is the *standby* of a second index, and runs its training tasks without a claim |
| The attached client replaces the workers of a fleet of up to 32, and nobody counted those deaths. With working sets, the first alarm came after 66 s | The successor counts the death. It may raise the alarm, for which it assumes a constant rate since the launch |
| With working sets, that successor restored its slice before it trained, and any replacement prefetched rows while the round waited for its slice | It claims at once, and prefetches nothing if its contribution exists |

A standby starts the second contribution after its own, and abandons it once the holder's appears. It needs a fleet of 16 and the memory
for the second index's slices. Under the alarm, set-aside rows are uploaded at once, so that a death does not make the evaluation read input again.

| Job | No faults | Half die within 35 s: before | After | All die within 60 s: before | After |
| --- | --- | --- | --- | --- | --- |
| `parquet-64` | 19.3 s | 27, 39, 35 s | 27, 32, 28 s | 35 s | 31 s (prototype) |
| `text-64` | 28 s | 56, 49 s | 51, 46 s (prototype) | | |
| `parquet-300` | 22.6 s | 51 s, $1.29 | 39, 39 s, $1.11 | 68 s, $1.75 | 47 s, $1.33 |
| `working-sets` | 128 s | 194 s, $0.39 | 177, 174 s, $0.42 | 548 s, $1.43 | 424, 418 s, $1.19 |

Each figure is one seed. The factor of 1.5 is still missed on 300 workers and on text, at about 1.7, and that of 3 with working sets, at 3.3.
On 300 workers, the slow rounds end with a taker's contribution, probably because the standby was dead or new too. Text is limited by the link. With working sets,
a replacement needs 8 s to download its rows and its slice, and a worker dies every second.

| Variant, one seed | Result |
| --- | --- |
| `parquet-300`, half die: the standby prefetches its rows, or does not | 36 s and 40 s (prototypes) |
| Six rounds with working sets, all die: the successor counts the death and claims at once | 208 s |
| It also raises the alarm, and does not prefetch during its restoration | 190 s |
| Also a standby for merges only | 177 s |
| Also for contributions, once the worker's own rows and slices are loaded: chosen | 173 s |
| Only a standby that loads its rows and slices from the start | 228 s. It takes the link from new workers |
| A standby that trains also prefetches its next keys | Its task is 2 s shorter, and the whole run 0.2 s. Removed |

The early upload of set-aside rows was not measured by itself.

Standbys double a round's requests, which costs more than it saves if most rounds have no death. Measured on 16 real workers that shared four
cores, with rounds of 0.6 s and 10 kills (`benchmarks.fault_cost kills --worker-count 16 --killed-percent 60 --round-count 30`, two seeds, equal digests):

| | Seconds | Slowest round | Bill | Invocations beyond the 26 needed |
| --- | --- | --- | --- | --- |
| Before | 36, 40 | 5.3, 4.9 s | $0.050, $0.060 | 3, 4 |
| After | 34, 37 | 2.0, 3.3 s | $0.065, $0.064 | 5, 5 |

With other processes on those cores, one further run of the new code had 16 needless invocations. Requiring about one death per round
for standbys may avoid the higher bill, and was not tried.
