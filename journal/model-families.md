# Model families

## Problem

Eighteen files tested `model.type`. The worker's budget and the planner each restated the sizes of
each type, and disagreed: the budget counted a network as a linear model. A resolved job had the
type of an unresolved one, so about 25 assertions told the type checker that a count was set. The
default shard count was the planner's optimum, so recalibrating a time changed users' models.

## Decisions

**A family is one object** (`models/interface/family.py`), and its light `family` module imports kernels
inside its methods.

**Lookup.** Three options were considered:

- A `register` function does not reach a worker, which is another process.
- An import path as `model.type` reaches it, but then loading an export imports a module that the
  file names.
- Entry points reach every process that has the package, and name only installed code. They were
  chosen. The built-in types are a table, so that no cold start scans the installed packages.

**Settings.** A tagged union of `[model]` classes would have changed the stored form, which has every
key of every type, and could not be extended by another package. The tables therefore stay flat.
Each type has a `TypeSettings` class: its fields are the keys that the type accepts, and it reads
their resolved values with types that exclude None.

**Resolved jobs** are subclasses with stricter fields, so they encode to the same bytes:
`ResolvedJob` fixes the computation, and `PlannedJob` also the workers.

**The cycle between `fm` and `merge`.** The Gauss-Newton kernels read the row layout, the step sizes
and the undo log of `fm`, so they moved there. `merge` keeps what follows from the job's history.

**Version 0** was rounded to bfloat16 by the exchange, and again by the learner. Rounding only in the
exchange would add a pass over the table to every cold start. The initializer rounds its 258
distinct values instead, and both use it.

## The default shard count

The rule gives a shard 10 million hashed values per second of the deadline (1.25 million for a
network), counts a staged row 1.4 times, and has a floor that grows to 8 shards at 30 million rows.
The constants were fitted to the planner's former choices. These counts are computed for rows of 39
fields and 243 bytes. A cell has the former count, and the new one after an arrow if it differs.

| Rows | 5M | 10M | 20M | 100M | 300M | 1B | 1.68B | 5B |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fm`, text | 2 | 4 | 6 | 8 | 8 | 12 → 16 | 24 | 64 → 81 |
| `fm`, gzip | 1 → 2 | 3 → 4 | 4 → 6 | 8 | 8 | 20 | 32 | 100 |
| `fm`, Parquet | 2 | 4 | 6 | 8 | 8 | 8 → 16 | 16 → 24 | 40 → 81 |
| `fm`, 100 s | 2 | 4 | 8 → 6 | 12 → 8 | 16 → 12 | 40 | 81 | 196 |
| `fm`, 1,000 s | 2 | 4 | 6 | 8 | 8 | 8 | 8 | 20 |
| `linear` | 3 → 2 | 4 | 8 → 6 | 12 → 8 | 12 → 8 | 16 | 24 | 64 → 81 |
| `dcn` | 1 → 2 | 4 | 4 → 6 | 12 | 32 | 144 | 300 → 196 | 484 → 729 |

No single rate gives both 12 shards at 1 billion rows and 24 at 1.65 billion, and the second is the
main job. The first draft ignored staging, which would have cut that job's gzip logs from 32 shards
to 24 although they already miss the deadline. The rule ignores the bytes of a row, so 10 very long
fields get half the former count.
