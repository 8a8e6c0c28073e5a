# The generator of raw streams

## The problem

The fortnight job needs 5 billion impressions, with click and conversion streams that have duplicates and records up to
two days late. Files are partitioned by arrival, so one file of conversions has events of nine days of impressions. Many
machines must write the files without talking to each other, and a test needs the true labels.

## Options

| Option | Result |
| --- | --- |
| Draw each row's lateness from a hash, and scan the earlier hours for each file | Computed: 48 passes over the impressions, and 216 for the conversions |
| Each machine generates a range of hours, and writes its own part of every later hour | The file count then depends on the machine count: computed, 7,000 files of conversions on 32 machines instead of 539. That would change the job's requests |
| **The delay, the lateness and the copies depend on the index modulo 4,099** | Chosen. Time is monotone in the index, so each residue's arrivals in an interval are one arithmetic sequence |

The chosen design evaluates each row once per stream, and has only 4,099 distinct delays. They include both ends of each
window and the milliseconds outside them. Whether an event happens is still a hash of the whole index.

## Figures

Measured on one file of each stream at full size, on a busy machine:

| Stream | Files | Bytes per impression | CPU per impression |
| --- | --- | --- | --- |
| Impressions | 3,566 | 67.3 | 2.8 µs |
| Clicks | 718 | 0.47 | 1.1 µs |
| Conversions | 539 | 0.05 | 0.6 µs |

That projects to 339 GB and 6 core-hours. The target's estimate was 375 GB.

The truth has effects of users and items, three-way products and thresholds. Measured holdout log loss of the clicks with
8 million rows, seed 0, one shard and default settings:

| Model | Log loss |
| --- | --- |
| Constant | 0.10874 |
| `linear` | 0.10465 |
| `fm` | 0.10445 |
| `fm` without `user_id` and `item_id` | 0.10477 |
| True probabilities | 0.09892 |

No model's defaults had been chosen on this generator when it was written, and its constants were not adjusted afterwards.
