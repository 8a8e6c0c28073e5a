# The Calder job after the shorter rounds

## The question

The [earlier runs](full-size-runs.md) predate the declared facts, the stages and the shorter rounds. For 300 workers, the simulator now gives 27 s and $0.56, and the planner
49 s and $0.79. Only real machines can say which is right, and where the difference goes. That needs two cores a worker and 32 store machines, as
[the rehearsal](several-machines.md) showed.

## The first attempt

All figures are measured, and dollars are computed at list prices. The cluster had 75 machines of 8 cores for the workers and the logs (seed 20270109), 32 of 4 cores
with one run bucket each in memory, and the client. Other tenants took a median of 10% of a machine's CPU time, and up to 41%.

| Commit | Workers | The first bucket's server | Inspection, s | Whole command, s | Bill, $ | Log loss |
| --- | --- | --- | --- | --- | --- | --- |
| 6e5fc39a | 300 × 3,008 MB | One process | 8.0 | 167 | 2.24 | 0.131730 |
| 6e5fc39a | 121 × 2,048 MB, for 55 s | One process | 7.6 | 113 | 0.43 | 0.131677 |
| a154f47 | 300 × 3,008 MB | One process | 54.9 | 210 | 2.12 | 0.131730 |
| 6e5fc39a | 300 × 3,008 MB | Five, on a new machine of 8 cores | 9.5 | 53 | 0.76 | The same digest as above |

A further slow run of 300 workers was stopped before its end. I first suspected a regression, but a154f47 was as slow. The first bucket has all records and
heartbeats, and its only server process used 471 s of CPU where another bucket's used 83 s. Late heartbeats then caused 17 to 30 further invocations. In the last run, the other
store machines also had two processes each and huge pages, so it does not isolate one change. A machine without workers now starts a store process for every 2 cores instead of 4.

The last run spent 6.1 s on the cold start and the pilot, and 3.7 s on each of nine rounds. The simulator's workers all have one speed. Here the median contribution took 0.8 s and
the slowest 1.8 s, and the four hops after it another 1.7 s. The smaller sample of uniform Parquet cost no quality: the losses of both commits agree to six digits.

## The recorded runs

[The results](../docs/results.md#the-calder-job) of commit 4166192b use a new seed, and three fortnight jobs ran on other machines of the same cluster meanwhile.
All three fleets miss their times, and only two `fast` runs meet their bill. Inspection took 6 to 10 s, against 46 to 55 s at a154f47. The runs on 300 workers
were no faster than the first attempt's last one. `deepfm` on a tenth of the files took 170 s and $0.037, for a predicted 168 s and $0.042. The planner projects 379 s and $0.64 at full size.
