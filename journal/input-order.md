# The order of rows

## The problem

- Logs partitioned by the label trained to a mean prediction of 0.9995 and a log loss of 5.16 instead
  of 0.515, with exit status 0. Logs sorted by campaign lost part of the gain, and Frappe sorted by
  item lost all of it.
- With `shuffle = true`, rows were permuted per chunk and seeded by the segment's index. Segments were
  staged parts, whose size follows the lifetime and crashes. So the digest did too.
- Shuffling everything is no answer. With full drift (sparse crosses, 300,000 rows), a shuffle retains
  67 to 70% of the gain of time order, and on large inputs it takes a request for each block.

All figures are measured, once each, on a loaded machine, with `python -m benchmarks.order.compare` or
its generators. Retained is relative to one shard on the unsorted rows. Its noise is 1 to 2 points.

## The mechanism

A window is an interval of positions. Its rows and its seed follow from the spec, whichever parts hold
them. A stored run with the old `shuffle_seed` keeps the old order, or it would repeat and miss rows.

| Option | Result |
| --- | --- |
| Shuffle blocks, also for sorted labels | Rejected by calculation. At 3% clicks, a window of 32 blocks has 0, 1 or 2 blocks of clicks, and the model follows the click rate within about 5,000 rows |
| Staging separates the labels, and each window takes its share of both | Chosen. Within 0.5% of the unsorted loss in every layout tried. It keeps each label's time order, so drift is still followed: 98% retained without dates, 101% with them |
| 1,024, 4,096 or 16,384 blocks | MovieLens-1M by item, 8 shards: 90.0, 96.0, 99.7%; 32 shards: 89.3, 94.0, 97.9%. Blocks for each contribution are what counts |
| 4,096 blocks on a small input | 21 s instead of 4.4 s on the emulator, and no progress at a lifetime of 10 s: a staged part is read in units of 1,024 rows |
| A small input stays in memory and is shuffled by row | Chosen up to 64 MiB. 4.9 s, and 102.7% on that MovieLens case |
| Threads for the blocks of local files | 5.8 s instead of 0.45 s for 4,096 blocks. Only a store gets threads |

### Sorted by label and by campaign

This is the weak case. Separating the labels means that a block gives its campaign only clicks, or none.

| Blocks | Rows | Retained |
| --- | --- | --- |
| Of equal size for both labels | 600,000 | −15% (1 shard), 73% (8) |
| The same number for both labels, 146 rows | 600,000 | 96%, 96% |
| 2,440 rows | 10M | 52%, −126% |
| 610 rows | 10M | 95% (1 shard) |
| 250 rows | 10M | 98.6% (1 shard) |
| 128 rows (chosen) | 10M | 98.9%, 97.6% |

The first guess was that only the number of blocks for each campaign matters. It is their size. Two
requests for 128 rows are $10 for 1.68 billion rows (projected, at list prices). Untried and better:
align both labels by the sort key, or scatter rows while staging.

## The decision

Inspection already reads 16 samples of a large input and all of a small one. Runs of 128 rows from them
give each field's agreement: the probability that two rows at some distance have the same value.

- **Labels** are sorted if they change less than half as often as in random order.
- **A sort key** agrees between rows 64 apart and not between distant ones. At a distance of 1, the rows
  of one request or session would count as sorted.
- That missed Frappe by item, whose groups are shorter. Its labels looked sorted, and interleaving them
  alone retained −2.5%. With grouped labels, adjacent rows are now compared.
- **A key that is no feature** shows as values that vanish within an eighth of the input. So do ads with
  short lifetimes, which the first version shuffled. They differ in abruptness: two runs of sorted logs
  share all values or none (1), and overlapping lifetimes give 1/2 to 2/3. Values that are all replaced
  at once, such as an unnamed day column, cannot be told from a sort key without other evidence.
- **The holdout** must be closer to the last runs than to all runs in Euclidean distance. Agreement alone
  would be misled by a large last campaign.
- **Heads of files mislead.** One gzip file that was sorted by campaign passed as unsorted, because its
  head had several campaigns. Fewer than eight sample positions now always start the survey.
- **The click rate** from 16 samples of sorted logs is 0 or several times too high. The survey takes 256
  jittered samples for each label directory and scans up to four compressed files or row groups.

Of 40 random workloads of the generator with 100,000 rows, none of the 20 in time order was mixed or got
an extra read, 14 of them with drift. Of the 20 sorted by campaign, the 10 with a skew above 0.7 were
found. The other 10 have too few rows for each campaign, and keep file order.

## Partly sorted labels and alternating blocks

These figures are measured on another generator, with 600 ads in 30 campaigns and 200,000 rows.

| Input | Loss above unsorted, first version | Now |
| --- | --- | --- |
| A fifth of the clicks in a last file | 39% | −0.06%; 0.05% with 3.5M rows |
| The last 15% sorted by the label | 10% | −0.03%; 0.01% with 3.5M rows |
| The last 40% sorted by the label | Diverged | −0.03% |
| Drift, and two servers that flush 5,000 rows in turn | 7.2% | 0, in file order |

- **The count of label changes is an average,** which a sorted part hardly moves. A streak of 128 rows
  of the rarer label now counts too. A test of the click rate by window was not built, because drift
  and the hour of day move that rate as well.
- **The first 16 samples of a large input rarely hit the clicks of a sorted part,** but they hit its
  other rows. A sample without clicks, where 20 are expected, starts the survey, which also reads the tail.
- **A file of late clicks leaves no trace in other files.** Sampling the tail of every input would cost
  every input a request. It is sampled only if the last file is small or named differently.
- **A key whose values come back in eight or more blocks** keeps file order, unless each file or date
  is sorted by it. The holdout could not have decided this, because no feature showed the drift.
- **Values that are all replaced at once** are still shuffled without other evidence. Four successive
  versions and four sorted campaigns give the same samples. With four versions and drifting weights,
  the shuffle lowered the loss by 0.4% and 0.9% on two seeds. That does not bound other drifts.

## What is left

- Five shuffled epochs of 400,000 rows with 39 fields cost $0.012 instead of $0.0008. Each epoch reads
  4,096 blocks, eight at a time for each window, and 20,480 requests are $0.008 at list prices. Fewer
  blocks lose quality (see above), so the remedy is to scatter rows while staging.
- A global sort by campaign destroys time order. Under full drift the shuffle retains 70%, and file order
  76%, because a stable sort ends each campaign with its newest rows.
- One shard does better on MovieLens-1M in sorted order (103.5 to 104.5%) than shuffled (100%).
- Frappe by item, forced through the path of a large input, retains 94% with 1 shard and 90% with 8.
- A timestamp counts only if it is a categorical feature or a coarse number. Other columns are not decoded.

## Two margins that the order does not widen

Measured, once each. Neither change was kept.

**Few gzip files that are sorted by campaign,** 6M rows on 8 shards, two seeds. A small campaign is in one block, and
so in one round. More blocks help slowly, and each skips half a file:

| Skipped bytes allowed | One file | CPU seconds | Eight files | CPU seconds |
| --- | --- | --- | --- | --- |
| 1 GiB (kept) | 97.5, 97.4% | 123 | 98.6, 98.7% | 31 |
| 4 GiB | 97.9, 97.4% | 121 | 99.4, 99.1% | 52 |
| 16 GiB | 98.7, 98.1% | 233 | | |

Untried: each shard reads the files once, and keeps its share of small blocks in memory.

**The retail logs,** 3.4M rows, relative to one shard on shuffled rows. One shard in time order retains 98.4%. I
guessed that the last rounds cover too few hours, but rounds of whole days gain little. A longer strided part gains
half a point, and loses ten times as much under full drift.

| Order | Retail, 8 and 32 shards | Full drift, 8 and 32 shards |
| --- | --- | --- |
| The default | 97.0, 97.4% | 107.0, 103.9% |
| 16 rounds instead of 24 | 97.2% (32) | 99.9% (32) |
| The last third in 3 or 2 strided segments | 97.5, 97.5% (32) | 104.0, 101.6% (32) |
| Blocks shuffled within each day | 97.5, 97.3% | |
| Strided up to 85% instead of 67% | 97.6, 97.8% | 99.6, 98.9% |
