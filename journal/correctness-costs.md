# What the correctness fixes cost

The fixes in [bugs/](bugs) were kept whatever they cost. This is their combined cost against commit 64e03f7.

## Method

One `fm` job of 4 million parameters on 2 shards trained on 16 million newly generated rows, in files of 400,000
rows, through the command line and the emulator. The commits 64e03f7 and 5f744eb ran alternately, three times each
after a warm-up, on an idle 32-core AMD EPYC. Times are measured. Bills cover functions and requests, and are
computed at list prices.

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 64e03f7 | 44.1, 45.8, 48.6 | 32.9, 33.9, 35.7 | 2.18, 2.23, 2.26 | 0.135434 |
| Text | 5f744eb | 56.5, 50.9, 49.7 | 42.2, 38.6, 36.4 | 2.61, 2.49, 2.36 | 0.135449 |
| Gzip | 64e03f7 | 28.6, 29.2, 31.2 | 20.7, 21.2, 22.8 | 2.29, 2.33, 2.43 | 0.135441 |
| Gzip | 5f744eb | 34.7, 33.6, 32.5 | 24.2, 23.9, 23.3 | 2.58, 2.59, 2.52 | 0.135444 |
| Parquet | 64e03f7 | 29.0, 29.0, 30.0 | 20.6, 20.4, 21.0 | 2.27, 2.28, 2.31 | 0.135433 |
| Parquet | 5f744eb | 44.8, 45.9, 43.5 | 22.1, 22.8, 21.8 | 2.45, 2.49, 2.43 | 0.135445 |

The median of the total bill rose by 11%, and that of the total time by 25%. The quality is unchanged.

## Likely causes

The changes were not timed one by one.

- Workers count the present values of every column, and copy each downloaded body once more.
- The client reads each local file once more for its digest, and [samples more units](input-sampling.md). That
  affects Parquet most: its command spends 22 s outside the run, instead of 9 s.

The full-size job was not run again.
