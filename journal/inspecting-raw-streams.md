# Inspecting impressions that have no labels

## Problem

The client derives the initial bias, the defaults, the order and the tuned settings from labelled rows. On raw streams, the
labels exist only after the join, which runs on the workers. A small job should still get the model of its joined logs, and
the client's time must not grow with the bytes of a large one.

## Options

| Option | Result |
| --- | --- |
| Sample with all labels 0 | No tuning, and a rate of 0. Not built |
| Inspect after the workers' join | The spec, the plan and the fleet would depend on a first run. Not built |
| Join a sample of rows with a sample of events | Both samples are short runs in time. 128 runs of rows and 2% of the event files share about 2.5 runs (projected). Not built |
| Join in the client | Exact, and the digest equals that of the joined logs. Linear in the input |
| Read all events, and look up the sampled rows | Real labels, so tuning works. Linear in the events only |
| Give the sampled rows random labels at the ratio of events to rows | Bounded. The rest of inspection runs unchanged, but nothing can be tuned |

The last three are used, from the smallest input to the largest. The choice affects only the plan and the defaults: the
workers always run the join, and commit the exact rates with version 0.

`plan` on generated streams, measured once each on three shared cores:

| Input | Labels | Time for the labels | Whole call | Rates of clicks and conversions |
| --- | --- | --- | --- | --- |
| 1M impressions in hourly files | Join | 2.9 s | 13.6 s, of which 5.5 s tune | |
| 10M impressions | Look-up | 3.0 s | 16.2 s, of which 6.0 s tune | 2.20%, 10.6% |
| The same | Random | 0.2 s | 7.7 s | 2.15%, 9.3% |
| 5.1 billion, 346 GB, as 4,823 hard links of one file per stream | Random | 0.9 s | 13.8 s for the command. 21.5 s in a first call, after a change that invalidated the kernel cache | |

In the last row, the footers that bound `data.time` take 4.7 s, and grow with the number of files.

## Holdouts

A joined holdout is sampled without the join, because only its size matters. So no estimated cutoff decides whether it has
closed rows.

With `row_id`, `holdout_fraction` hashes the id, and the overlap check compares ids. For a separate holdout with ids, that
makes the training tasks decode the id column. Passing such a holdout through the join would avoid that, but would drop its
duplicates and silently remove an overlap, although a labelled holdout must be used as it is.

## Mistakes

- Forcing a small input to be sampled when only its events are large chose an interleaved order for a range. It is now read
  whole, and only its counts are marked as estimates.
- A stream's table lacked the schemas of Delta Lake inputs, which crashed the reader.
