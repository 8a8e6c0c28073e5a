# A registry that outlasts one bucket

The problem: all three objects of an entry were in the first bucket. After it was emptied, the next night was promoted as
model 1 with exit status 0. And a key's bucket depends on the key below its prefix, so `models/RUN/…/slice-3` was in the
same bucket as `runs/RUN/…/slice-3`. Losing one of three buckets broke all three models that were tried.

## Entries

| Option | Outcome |
| --- | --- |
| A marker of the highest number in the other buckets | Not built. It turns the wrong answer into an error, but serving stops and the chain is lost |
| Move the backup to the second bucket | Not built. Old and new entries would have different layouts, and a lost bucket would leave a single copy |
| A majority of all buckets | Not built. Two buckets have no majority, and each lookup would list up to 24 buckets |
| The first bucket decides the race, and the second mirrors all three objects | Chosen. Objects are written once, so an older state of a bucket only lacks objects, and the union of the two is the truth |

A lookup costs one more LIST and two more GETs. The watchdog makes one a minute for each schedule, which adds $0.008 a day
(computed at list prices). Listing the mirror's entries too would have tripled that, and the GETs of the next number find them anyway.

The mirror's keys have a suffix, because one store's second bucket may be another's first. A writer can die between the two
buckets, so a reader that sees the last entry without a mirror writes one, as readers do for a manifest's backup.

A promotion used to read all copies of all entries, which the mirror would have doubled. It now reads the last 14, and
those that a listing lacks. Its requests at nights 17 and 30 are equal (measured on the store in memory).

## Models

| Option | Outcome |
| --- | --- |
| Put the one copy's slices in other buckets than the run's | Not built. It is free, but users may delete runs, and the run's records are all in the first bucket |
| Two whole copies in one bucket each | Not built. A warm start of 300 workers makes 90,000 GETs, which take 16 s at one bucket's 5,500 a second (projected) |
| A parity slice for each group of slices | Not built. It would store 1.14 times a model on 8 buckets instead of 2, but hashing does not spread a group over distinct buckets, and range reads would need a decoder |
| A second copy with every key in the next bucket | Chosen. It is the same `Run` with rotated buckets, and the first copy keeps its released layout |

A lost bucket damages both copies, so the fallback is for each slice. It precedes the 4.5 s that a reader waits for a
missing object. Workers do not repair what they read from the mirror, since all of them would repeat the same writes.

For 50 million parameters, the mirror adds 353 MB, or $0.008 a month, and 310 PUTs, or $0.0016 (computed at list prices).

## Runs

A prototype wrote every object under `versions/` and `backups/` a second time, to another bucket (simulated, one seed each):

| Job of `benchmarks.simulate_fleet` | Without | With the second writes |
| --- | --- | --- |
| `parquet-64` | 19.0 s, $0.084 | 19.8 s, $0.090 |
| `working-sets` | 127.6 s, $0.265 | 138.2 s, $0.303 |

It was not completed, and the price alone would not rule it out. Those writes are not enough: the first bucket decides every race,
so after it is emptied a late worker wins a key whose mirror has other bytes. Each create-only write and each listing would have to
consult two buckets, and `prune` and the sweep would have to delete in both without reviving an object. A store with one bucket
has no fix at all. Until then, `resume` computes the versions again after the loss of any bucket but the first.

A second prototype wrapped the store, and mirrored every key under `runs/`, `index/` and `active/` in the next bucket. A creation counted once both
buckets had its bytes, a read preferred the mirror, a listing was the union, and a deletion removed both. The committed version was then readable after either
bucket was emptied, which is the expected failure of `tests/nightly/test_lost_buckets.py`. It was rejected for these results:

| Check | Result |
| --- | --- |
| 150 random fault histories with 2 or 3 buckets, none of which loses a bucket (simulated) | 3 fail instead of none: a worker is still billed at the end, `verify` reports a truncated slice, and one ends in a decoding error. Their causes were not traced. Requests rise by 44% |
| The mirror's bucket is restored to an older state (measured on the store in memory) | An overwritten object, such as an open verdict, has its earlier value again. That is a wrong answer where there was none |
| Either bucket is restored after a run was deleted (the same) | The run exists again |

So a fix with several buckets is not impossible, but needs revisions for each overwritten object, records of deletions, and a repair of the mirror.

## Schedules

Schedules are overwritten and removed, so the union of two buckets could revive a removed one. Their mirror therefore has
[revisions](bugs/emptied-bucket-deletes-schedules.md).
