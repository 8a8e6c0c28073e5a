# The user's wait outside the rounds

All times are measured on 4 cores of a shared, loaded machine, against the emulator with S3's latencies.

## Before the first worker

The main job spent 5 to 26 s between the start of `train` and the stored spec. Its input here is 4,200
URLs over 100 buckets, with a holdout of 100 files.

| Change | Before | After |
| --- | --- | --- |
| Eight or more URLs in one directory share a listing, instead of one HEAD each | 1.8 s, 4,300 requests | 0.55 s, 200 requests |
| One thread converts samples at a time (Parquet, with the page decoder) | 17.6 CPU s with 32 threads, 13.5 with 4, 6.2 with 2 | 4.7 CPU s |
| The holdout gets a quarter of the samples, unless it has segments | 360 MB for both inputs | 276 MB |
| The client does not load the model's kernels after its child process has | 0.3 s | 0 |
| The planner caches latencies and payloads, and stops adding memory that saves no time | 0.5 s with the search for the shard count | 0.2 s |
| Listing 240,000 local files: strings instead of `Path`, one `realpath` a directory, a flat sort key | 40 s under a profiler | 9 s |

In all, text went from 4.7 to 2.7 s and gzip from 4.8 to 3.0 s (two alternating runs each). Parquet went
from 26 to 6 s (one run each, with pyarrow's decoder), of which 1 s is imports.

The wrong guess was that Parquet's time went into decoding whole row groups. Most of it was contention:
a sample of 512 rows is hundreds of short Arrow calls, each of which releases the GIL. Text still skips
to its samples in parallel, because inflating holds no lock.

If only the bins change, the samples are binned again from their numeric values instead of being decoded
twice. This was not timed by itself.

The listing of siblings has a timeout instead of a page limit, which would have changed the store
interface. After a timeout or a refusal, the HEAD requests give the same files.

The store client cancelled a request of unknown length after 10 s, so a listing of 240 pages started
again. Now the first attempt continues beside the second. The emulator scanned the whole bucket for each
page, and now reuses a scan that began after the listing did. Still, 240,000 objects took 40 s, of which
26 s were the sequential pages. Listing the subdirectories concurrently was not built.

When the download limits the sample to a few units, their positions inside the files are stratified, so
that daily files of several row groups are covered from morning to night. Doing the same for all 128
samples of plain text spaced them less evenly, and the order detection then shuffled a time-ordered log.

## A small job

A default job on 400,000 Criteo-like rows was bound by the worker's link, because it stored a table of
31 million parameters.

| Parameters | Normalized entropy, mean and deviation of 5 nearby sizes |
| --- | --- |
| 31.2 million | 0.9574 ± 0.0004 |
| 15.6 million | 0.9574 ± 0.0001 |
| 7.8 million | 0.9572 ± 0.0003 |

This is one generated log. Beyond a million hash buckets, the default table now has one for every 16
values. That alone made the job slower, 22 s instead of 16, because the smaller model got 7 checkpoint
rounds. So the floor of the committed parameters fell from 60 to 4 million.

| Other change | Gain, one run each |
| --- | --- |
| The worker keeps the rows that it last set aside | 1.25 s |
| The command raises the garbage collector's threshold, and skips the collection at exit | 0.6 s |
| Kernels and boto3 load while the emulator starts | About 0.4 s |

The command takes 11.8, 11.7 and 11.6 s, alternating with 14.1, 15.0 and 15.0 s for commit f01f175. The
target of half is missed. What remains is 3.7 s until the invocation, 1.2 s of cold start, about 4 s in
which one worker moves the logs, the sample, its contribution and the slice at 78 MB/s, and the export.
More memory did not help: the run took 8.6 s at 1,280 MB and 8.9 s at 3,008 MB.

## The shard count

A fixed rule ignored the format, and its table of minimum counts gave 4 million rows two shards. The
planner now chooses, for Lambda and without the holdout or `[workers]`, so the choice is still the same on
every machine. The price is that a new calibration can change a default model's bits between releases.

The wait has a price of two vCPUs, so that a job does not take minutes longer to save a tenth of a cent.
The tolerance of $0.005 that applies to the worker count was rejected here, because it exceeds the whole
bill of a small job.
