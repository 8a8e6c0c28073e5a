# 1,000 workers without a storm, and 300 shards on 10

Dollars are computed at list prices.

## Throttling

`python -m benchmarks.simulate_fleet tenfold` simulates 17 billion rows in 1.3 TB of Parquet on 1,000 workers of 1,769 MB, with one
bucket of logs and eight for the run. The worker and its store client are the production code. The reader is a model, whose request
size stands for the real reader's count of requests, and the payload sizes are estimates. The time excludes inspection. One seed each:

| Change, cumulative | Seconds | $ | Responses of 503 | Share of the requests |
| --- | --- | --- | --- | --- |
| Four GETs per file of 30 MB | 70.7 | 3.09 | 73,483 | 3.7% |
| One GET per file | 62.8 | 2.71 | 66,056 | 3.7% |
| Bounded checks and searches, and pacing | 56.2 | 2.53 | 9,329 | 0.57% |

The last row's changes were not simulated apart, because one run takes 20 minutes.

The wrong guess was that the log bucket causes the storm. It sent 11,000 of the errors, and none once a Parquet file that is needed
whole took one request instead of those for its head, its footer and two halves. Nine tenths came in round 1, which has no typical duration
yet and so is overdue after 1.6 s. Every worker then checked for changes about once a second, with four GETs to the bucket of the
records, which also holds an eighth of the outputs. Now the fleet makes at most about 250 checks a second, and about 75 workers search for a missing task.

### Pacing

After a 503, a worker limits its ranged downloads to its share of 4,400 a second, and each download that had to wait raises the limit by 1%.
The run's buckets share one limit, because a worker's few reads spread unevenly over them. Pacing from the start was rejected,
since an old bucket has many partitions and a far higher limit.

| 20 clients that overload one bucket (`tests/storage/test_pacing.py`, simulated) | Seconds | 503 per read |
| --- | --- | --- |
| Backoff of each request | 36.5 | 1.77 |
| The rate falls to 0.6 after an error | 54.3 | 0.035 |
| To 0.9: chosen | 37.1 | 0.041 |
| To 0.9, and rises by 0.5% | 38.7 | 0.031 |

With 0.6, a client that happened to get several errors fell far behind, and a barrier waits for the slowest. With 0.5%, a lone reader
needed 29 s instead of 20 s after one error.

The goal of $2 is missed. Requests cost $0.92, and $0.72 of that is the exchange, which only fewer rounds or shards would cut much.

## Many shards on one worker

`python -m benchmarks.small_quota` runs 300 shards under a concurrency quota of 10 on the emulator. Measured once each on three cores, with equal digests:

| | Seconds | GETs | Bill / plan |
| --- | --- | --- | --- |
| Before | 88 | 144,758 | 1.32 |
| Steps in order, and fewer polls with many open waits | 58 | 60,213 | 0.81 |
| The same with `workers.count = 300`, on busier cores | 211 | 138,035 | 2.26 |

Each of a worker's 30 shards polled as if the worker had nothing else to do, even while the inputs' producers were still training.
Two smaller changes gained too little in a simulation of three rounds with 72,000 GETs: not polling for the worker's own outputs left
65,000, and only lengthening the intervals left 61,000.

With 300 worker indices behind the quota, ten workers take over the other 290, and the queued invocations still start
afterwards. The plan includes neither. The planner therefore now limits a declared `workers.count` to a quota that `doctor` has measured
or the job states. That run then took 59 s and 59,752 GETs, at 0.92 times its plan (measured once on four busy cores). The assumed
quota of 1,000 limits nothing, because an account may have more. `resume --worker-count` is not limited.
