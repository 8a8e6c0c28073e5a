# The wide workload

Lookups need logs whose truth is known, at sizes that only many machines can write.

- **It extends the streams.** `WideWorkload` replaces only the sampler of a row and the traffic of each day. Deliveries, duplicates,
  events and files are those of `synthetic/streams`, whose bits are unchanged.
- **Every value is a function of the seed and a key.** An impression computes its item's and its user's attributes from their ids, and
  the tables' files do the same, so no machine needs a table to write logs.
- **Some signal is only in the tables:** the attributes, the user's segment and the item's vector.
- **A wrong join is detectable.** During each version, a user has or lacks an intent to click, which only the next version's
  `recent_click_count` reveals. A join that looks ahead then predicts better than the true probabilities of the current version can.
- **The tables scale with the rows,** so a smaller copy has as many impressions per key as 14B rows with 50M items and 300M users.

`benchmarks.wide` subclasses the commands of `benchmarks.fortnight`. Measured on one core of a busy machine, for one file of each
kind at full size:

| Files | Count | CPU seconds each | MB each |
| --- | --- | --- | --- |
| Impressions | 9,627 | 5.1 | 151 |
| Clicks | 1,675 | 8.0 | 3.9 |
| Conversions | 539 | 40 | 2.2 |
| Items and users | 700 | 0.7 to 0.9 | 30 |

With 0.7 µs per row for the true counts, that projects to 1.5 TB in 94,000 CPU seconds, or about five minutes on 300 cores.
