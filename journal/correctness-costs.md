# What the correctness fixes cost

The fixes in [bugs/](bugs) were kept whatever they cost. This is their combined cost against commit 64e03f7.

## Method

One `fm` job of 4 million parameters on 2 shards trained on 16 million newly generated rows, in files of 400,000
rows, through the command line and the emulator. The commits 64e03f7 and e7ea463 ran alternately, three times each
after a warm-up, on an idle 32-core AMD EPYC. Times are measured. Bills cover functions and requests, and are
computed at list prices.

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 64e03f7 | 46.3, 47.4, 45.6 | 34.1, 34.8, 34.3 | 2.22, 2.24, 2.23 | 0.135352 |
| Text | e7ea463 | 53.1, 54.0, 52.7 | 40.2, 41.2, 39.3 | 2.53, 2.57, 2.51 | 0.135359 |
| Gzip | 64e03f7 | 29.8, 31.9, 30.7 | 21.5, 23.2, 22.3 | 2.37, 2.48, 2.40 | 0.135357 |
| Gzip | e7ea463 | 36.0, 36.2, 32.3 | 25.5, 25.0, 22.6 | 2.66, 2.66, 2.48 | 0.135360 |
| Parquet | 64e03f7 | 28.1, 29.0, 29.8 | 19.8, 20.2, 20.3 | 2.22, 2.24, 2.26 | 0.135360 |
| Parquet | e7ea463 | 47.2, 44.2, 43.0 | 23.1, 21.3, 21.3 | 2.53, 2.40, 2.39 | 0.135357 |

The median of the total bill rose by 11%, and that of the total time by 27%. The quality is unchanged.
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
- The client reads each local file once more for its digest, and [samples more units](input-sampling.md). That
  affects Parquet most: its command spends 22 s outside the run, instead of 9 s.

The full-size job was not run again.
