# A run as a list of stages

## The problem

The kind of a round followed from its index, every task loaded a replica, and the last round was always the result. Three
features need more: a join before the training, a restart after an evaluation that finds sorted labels, and scoring.

## Numbering

Readers, the registry, `prune` and released stores all assume that a version is its round's index.

| Option | Outcome |
| --- | --- |
| Stages before the training shift the rounds | Rejected on paper: every reader would need a mapping |
| They get negative indices | Rejected on paper: keys and listings assume decimals, and no feature needs two such rounds |
| They compute round 0 | Chosen. Version 0 depends on the counted click rate anyway, so the join's manifest is its commit |

A restart cannot reuse version numbers, so it appends rounds. A second run was rejected, because the client, the watchdog, the cost
limit and the schedule would each have to follow a link. The first evaluation keeps the key `result.json` whatever it decides, so a
run without a restart needs no further key.

`Run` revises its copy of the spec when it reads a commit with a revision, and every later manifest repeats the revision. About
20 readers of `spec.round_count` and `spec.inputs` therefore stayed unchanged. The registry's copy of a restarted run
stores the revised spec. All but 8 workers leave during an evaluation, so the holder of index 0 launches a new fleet after a restart.

## The keyed exchange

Both directions use the all-to-all graph of the merge phase. A stage has its own shard count, because the deep model wants about
64 shards, and 5 billion records of 24 bytes would then be 1.9 GB per task. Several passes over hash ranges were rejected, since each
would read the input again.

The answers are under `versions/0000/`, so the code that reads, verifies and replays slices serves them. Under `rounds/` the final
sweep would delete them, and any later repair would have to repeat every round.

`python -m benchmarks.simulate_keyed_exchange` sends zeros of the sizes of 5 billion rows on 300 workers of 1,769 MB. It assumes
0.29 µs of CPU per row. The figures are simulated with one seed, and the dollars are computed at list prices.

TABLE

## Checks

All are simulated histories with random faults.

SWEEPS
