# What the correctness fixes cost

The fixes in [bugs/](bugs) were kept whatever they cost. This is their combined cost against commit 64e03f7.

## Method

One `fm` job of 4 million parameters on 2 shards trained on 16 million newly generated rows, in files of 400,000
rows, through the command line and the emulator. The commits 64e03f7 and 4495bf1 ran alternately, three times each
after a warm-up, on an idle 32-core AMD EPYC. Times are measured. Bills cover functions and requests, and are
computed at list prices.

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 64e03f7 | 44.7, 44.4, 44.4 | 33.1, 33.2, 32.8 | 2.18, 2.20, 2.17 | 0.134277 |
| Text | 4495bf1 | 57.0, 55.2, 64.2 | 42.8, 42.2, 48.0 | 2.79, 2.75, 2.97 | 0.134285 |
| Gzip | 64e03f7 | 30.3, 30.3, 30.9 | 21.9, 21.8, 22.9 | 2.39, 2.37, 2.42 | 0.134275 |
| Gzip | 4495bf1 | 35.6, 35.0, 38.4 | 24.4, 24.0, 27.1 | 2.73, 2.68, 2.92 | 0.134287 |
| Parquet | 64e03f7 | 31.2, 27.4, 34.6 | 21.7, 18.8, 23.4 | 2.37, 2.15, 2.47 | 0.134285 |
| Parquet | 4495bf1 | 42.2, 41.9, 48.1 | 20.9, 21.2, 23.4 | 2.49, 2.51, 2.64 | 0.134276 |

The median of the total bill rose by 15%, and that of the total time by 27%. The quality is unchanged. The host
was busy during the third run of both commits.
These runs predate the [usage snapshots](bugs/lowered-cost-limit-omits-requests.md), which add up to 7% to a bill.

## Quality on real data

`scatterfit reference` trained `fm` with default settings on four of the [public data sets](../docs/quality.md), once
each. 64e03f7 and 497a508 gave equal row counts, and these holdout log losses in all five decimals (measured).

| Data | 1 shard | 8 shards |
| --- | --- | --- |
| Criteo | 0.46741 | 0.46784 |
| iPinYou | 0.00559 | 0.00556 |
| Frappe | 0.14082 | 0.14673 |
| MovieLens-1M | 0.51507 | 0.51819 |

## Likely causes

The changes were not timed one by one.

- Workers count the present values of every column, and copy each downloaded body once more.
- Every process stores usage snapshots. At e7ea463, which has none, the bill was 11% higher.
- The client reads each local file once more for its digest, and [samples more units](input-sampling.md). That
  affects Parquet most: its command spends 21 s outside the run, instead of 9 s.

The full-size job was not run again.
