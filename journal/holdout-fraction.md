# A holdout that does not leak

## Problem

`holdout_fraction` first chose rows by the file's name and their position in it. A file that was delivered
twice then had most rows on both sides, and after a compaction a warm start had trained on nearly all of its
holdout. Every reader had to know the split, and compressed input was decoded twice. A separate holdout was
compared with the training rows only in whole samples, so 9,000 copied rows and one new row passed.

## Which rows are held out

AUC of a linear model on one field, `user`, with 25,000 rows and a fraction of 0.2. A user's click rate is 0.2
or 0.8. "Independent" trains on 20,000 rows and evaluates on new ones. Measured, one run each, with the generator
of `tests/service/test_holdout_leaks.py`. The standard error is about 0.008.

| Users | Copies of each row | Independent | By position | By features | With 3 preceding rows | Chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 1 | 0.801 | 0.804 | 0.789 | 0.803 | 0.803 |
| 5,000 | 1 | 0.772 | 0.769 | 0.499 | 0.783 | 0.783 |
| 40,000 | 1 | 0.614 | 0.623 | 0.499 | 0.620 | 0.620 |
| Unique | 1 | 0.500 | 0.499 | 0.498 | 0.500 | 0.498 |
| 5,000 | 2, in order | 0.776 | 0.830 | 0.499 | 0.786 | 0.786 |
| Unique | 2, in order | 0.500 | 0.968 | 0.498 | 0.500 | 0.498 |
| Unique | 5, shuffled | 0.500 | 0.998 | 0.498 | 0.999 | 0.498 |
| Unique | 20, shuffled | 0.500 | 1.000 | 0.498 | 1.000 | 0.498 |
| 5,000 | 5, shuffled | 0.777 | 0.873 | 0.499 | 0.868 | 0.868 |

No single hash is right. Features alone hold out whole users, and the preceding rows are lost in a shuffle.
The label tells the cases apart: copies always agree in it, and independent rows do not. So inspection counts
label conflicts among equal rows and chooses the hash. The choice and the hashed fields stay along a warm-start
chain, so a new feature moves no row. The label itself is not hashed, which would put a value's clicks on one
side and its other rows on the other.

The reader hashes rows in file order, in sequences that no task or mixed order affects: a whole small input, or
one MiB of a file. Hashing each task's rows leaked (`bugs/holdout-fraction-rows-trained-in-later-epochs.md`).
Within a sequence, a small cache counts each hash. A frequent one, such as the row with all fields missing, is
divided by a running hash instead of going to one side whole.

A cold start with other features gets another hash, and the incumbent has trained on most of its holdout. The gate
therefore uses the rows that both hashes hold out. With fewer than 500 of those it uses the candidate's, which errs
toward keeping the incumbent.

Wrong guesses:

- The cache was direct-mapped. Two of 50 periodic values evicted each other, and neither was ever held out.
- Once a small input was one sequence, the third ordered copy of a file counted as frequent values, and the AUC
  was 0.794 for 0.763. An occurrence that follows the same 64 rows and labels as a distant one now does not count.
- Any input whose rows mostly occurred more than 8 times counted as having few values, for the sake of labels
  that are a function of the features. Twenty shuffled copies then gave 1.000. That rule now also requires at
  most 2,000 distinct rows.

The last row of the table needs a third hash, which `bugs/holdout-fraction-leaks-shuffled-copies.md` describes.

## A separate holdout

Both inputs are sampled by the same hash, so the counts of a sampled row are exact, and about 500,000
fingerprints reach the last task. It refuses when two tests agree. Holdout rows match rare training rows more
often than the Good-Turing estimate allows, and the matches have almost no label conflicts. The first test
alone would refuse one row per user and day, and the second alone any deterministic label. The price is that the
refusal comes after training.

## Where the rows are stored

| Option | Why not |
| --- | --- |
| A further section of the contribution | Contributions could no longer be collected, so the store would hold those of a whole epoch instead of two or three rounds |
| Each contribution carries the shard's rows so far | Held-out rows are uploaded again in every round, and one lost object means reading the shard's whole input in one task |
| The worker's memory | A replacement must read its shard's whole input again |

Chosen: one object per task, written beside the contribution. It has no generation, and a lost one costs the
input of one task. For 300 shards and 12 rounds that is 3,600 PUTs and GETs, or $0.019 (computed at list prices).
A task stores about 32 MiB at most, so a large fraction of a large input is evaluated on a uniform sample.

Nanoseconds per row of 39 fields, in batches of 17,000 rows, with the rates of 1.68 billion rows. Measured three
times on a loaded machine. Training takes about 400.

| Job | Time | Bytes per task of 470,000 rows |
| --- | --- | --- |
| No holdout | 1.0 to 1.3 | 17 kB |
| A separate holdout | 17 to 18 | 20 kB |
| `holdout_fraction = 0.02`, which copies the other rows | 62 to 199 | 1.5 MB |
| `holdout_fraction = 0.5` | 112 to 141 | 13 MB |
