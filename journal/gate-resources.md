# The gate's processes, memory and cost

All figures are measured on the emulator with its default latency and bandwidth, on four cores of a loaded machine.
Dollars are computed at list prices.

## A process for each user-defined model

The problem: the candidate's builder was imported first, so its patches of PyTorch changed the incumbent's score.

| Option | Outcome |
| --- | --- |
| Undo patches and hooks after a builder | [Failed earlier](bugs/builder-patches-reach-other-runs.md) |
| Score the incumbent first | Not built. Its patches would then change the candidate |
| `multiprocessing` | Not built. A fork inherits the patches, a spawn imports the caller's main module, and pools need semaphores |
| A new interpreter for every model | Not built. `fm` would pay two starts and a copy of its slices for nothing |
| One for each PyTorch model, if it or this process has a builder | Chosen. It costs an import of PyTorch for each model |

The parent reads the slices and the rows, and pickles them into a pipe, so the child needs no credentials.

## Memory

The problem: a night of 280 million parameters succeeded, but its gate was killed at 3,008 MB again and again, and `status`
showed neither a verdict nor a cause. The gate held all parameters beside the table, and later up to 32 whole slices.

Slices now pass through in groups of 256 MB, and the function gets 1,800 MB more than the table. That night's gate peaks at
2,672 of 3,937 MB. Its holdout was small, and the rest is for two samples of 256 MB and for PyTorch.

No estimate knows a user's module, and the incumbent may be larger than the candidate. So each further attempt doubles the
memory. A killed invocation writes nothing, so the next attempt stores the cause. The first draft began that attempt after
120 s, while this gate needed 133 s. The delay now starts after the predicted duration.

## Cost

The problem: the gate is billed to the run and cannot stop, so a run that trained up to its limit [passed it](bugs/gate-is-not-metered.md).

The first control record now counts the predicted gate as spent, so the meter needs no change. Reserving the gate's whole
lifetime, $0.044, would have refused small jobs. Repeated attempts must fit into what the workers have left.

The second night of an `fm` with 50 million parameters and 32 shards, three times each in alternation:

| | Gate in seconds | PUT | LIST | Storage for a day | Whole run |
| --- | --- | --- | --- | --- | --- |
| a154f47 | 24.8, 24.9, 25.2 | 232 to 240 | 37 | $0.00050 | $0.0043 to $0.0044 |
| With the [mirror](lost-buckets.md) | 29.5, 28.2, 27.9 | 281 to 284 | 61 | $0.00075 | $0.0050 to $0.0052 |

The ninth night of a tiny model, once each, took 10.7 and 14.2 s, and cost $0.0012 and $0.0021. Most of that difference is
the check that the last seven models have both copies.

## The lifetime

The gate reads both models' parameters through one link, and cannot hand over. At 10 billion trained parameters that takes a projected
960 s, so such a chain would train every night and never get a verdict. `plan` and `train` now refuse a registry whose gate is predicted at
over 810 s, and name the largest table that fits. A young chain would pass, since checkpoints omit initial rows, but it would fail later.

Not built: functions that each select the sample's rows from some slices. That would remove the limit, with a further exchange for the gate.
