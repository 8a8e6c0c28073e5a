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
| Every task on two workers while deaths are frequent | Not built. It is the only option that hides the repetition too, but it doubles the downloads and the memory |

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

One or two workers still often die before anyone can replace them. The watchdog then needs up to 90 s for each attempt, so the run can
reach its stall timeout. Before this change, so did every tested fleet with tasks of 14 s, which three of four attempts do not survive. That case
was not run again.
