# A run as a list of stages

## The problem

The kind of a round followed from its index, every task loaded a replica, and the last round was always the result. Three
features need more: a join before the training, a restart after an evaluation that finds sorted labels, and scoring.

## Numbering

Readers, the registry, `prune` and released stores all assume that a version is its round's index.

| Option | Outcome |
| --- | --- |
| Stages before the training shift the rounds | Rejected on paper: every reader would need a mapping |
| They get negative indices | Rejected at first, when no feature needed two such rounds. All but the last [now have them](stage-fleets.md#several-stages-before-the-training) |
| They compute round 0 | Chosen. Version 0 depends on the counted click rate anyway, so the join's manifest is its commit |

A restart cannot reuse version numbers, so it appends rounds. A second run was rejected, because the client, the watchdog, the cost
limit and the schedule would each have to follow a link. The first evaluation keeps the key `result.json` whatever it decides, so a
run without a restart needs no further key.

`Run` revises its copy of the spec when it reads a commit with a revision, and every later manifest repeats the revision. About
20 readers of `spec.round_count` and `spec.inputs` therefore stayed unchanged. The registry's copy of a restarted run
stores the revised spec. All but 8 workers leave during an evaluation, so the holder of index 0 launches a new fleet after a restart.

## The keyed exchange

This section describes the prototype, and both benchmarks have since changed. [label-join.md](label-join.md) has the product.

Both directions use the all-to-all graph of the merge phase. A stage has its own shard count, because the deep model wants about
64 shards, and 5 billion records of 24 bytes would then be 1.9 GB per task. Several passes over hash ranges were rejected, since each
would read the input again.

The answers are under `versions/0000/`, so the code that reads, verifies and replays slices serves them. Under `rounds/` the final
sweep would delete them, and any later repair would have to repeat every round.

`python -m benchmarks.simulate_keyed_exchange` sends zeros of the sizes of 5 billion rows on 300 workers of 1,769 MB. It assumes
0.29 µs of CPU per row. The figures are simulated with one seed, and the dollars are computed at list prices.

| Shards | Levels | Bytes per task | Time | Functions | Requests | Storage | Total |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 900 | 2 | 133 MB | 49 s | $0.41 | $0.21 | $0.19 | $0.81 |
| 300 | 2 | 400 MB | 38 s | $0.32 | $0.07 | $0.18 | $0.57 |
| 300 | 1 | 400 MB | 27 s | $0.22 | $0.18 | $0.09 | $0.49 |

All three miss the target of $0.40, and the last two exceed the limit of 256 MiB per task, which the scaled payloads do not reach.
The guess that two levels would be cheaper at 300 shards was wrong: the relay moves every record twice more. One level had 184,000
throttled requests, though. The bill counts a day of storage for records that are deleted after two rounds. Without storage, the last
two cost $0.39 and $0.40. The two-level runs also had 17 and 5 further invocations without a fault, whose cause was not examined.
Untried: records of 16 bytes, and one level for the keys with two for the small replies.

`python -m benchmarks.label_join` is the join itself on this interface, from hashed keys in memory. Measured on 20M rows, on a core
that was shared with a test run:

| Case | Split | Copies and checksums | Owner | Total, ns per row | DuckDB on one thread |
| --- | --- | --- | --- | --- | --- |
| 4 shards, three seeds | 28 to 55 | 27 to 28 | 127 to 141 | 187 to 228 | 423 to 453 |
| 40 shards, one seed | 26 | 30 | 90 | 147 | 411 |
| The same with 6M events of one key | 95 | 23 | 74 | 194 | 998 |

Every row's flags equalled DuckDB's. A source keeps only a hot key's first and last event in each interval of the window's length,
which changes no label. It made the count of unmatched events 390 too low among 5.7M.

## Checks

All are simulated histories with random faults.

| Draws | Histories | Violations |
| --- | --- | --- |
| Toy models, each with a restart | 200 | 0 |
| Toy models, each with a keyed exchange | 400 | 0 |
| The default draws, 120 of them real jobs | 400 | 0 |
| Toy models, each with a blocked kind of write | 120 | 0 |
