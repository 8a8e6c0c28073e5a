# The structure of a round

## The problem

One `Round` class served staging, training and evaluation, and asked which of them it was
throughout. One `Steps` class held all seven tasks behind a dictionary, and built three different
manifests in one function. No function showed the order of a round's steps: it followed from
`Topology.list_tasks`. The row source, the verifier and the protocol each compared the round index
with 0 or with `round_count`. Whether a worker wrote its final usage, and whether it requested the
promotion, depended on the text "the run is complete".

## Options for the steps

| Option | Result |
| --- | --- |
| Phases for the whole worker: all contributions, then all partial sums, and so on | Not built. It reads best, but adds a barrier between a worker's shards, and a takeover must be able to start a shard's steps at any time. |
| A table from step to function in each class | Not built. It keeps the order out of sight, which was the problem. |
| `run_steps` with a nested `serve_shard` that names each step | Chosen. The scheduler runs it for each shard, and skips the steps that the topology does not give that shard. The order of requests is unchanged. |

`get_round_kind` in `protocol/topology.py` states the kind. The report's step table still sorts its
rows by the rounds in which they occur, because `compute_step_table` is public and gets no
`round_count`.

The end of a run is the exception type `RunComplete`, which `run_worker` returns beside the report. A
field in the report would have changed a stored record.

## The takeover rule

The task deadline, the outage, the claim, the heartbeat, the stagger and the grace were spread over
three methods that read clocks. They are now `compute_takeover_time`: the latest of a list of
timeouts, plus the observer's delay. The constants are unchanged, because each answers a failure
that `liveness.md` records. Fewer constants were not tried. One behavior differs: the rule is
evaluated again after the claim is read, so an outage or a takeover during the wait counts.

These are simulated means over the same seeds, from the scenario of `benchmarks/simulate_job.py`
with 8 rounds, or 12 at 300 workers. Dollars are computed at list prices.

| Fleet and fault | Seeds | Before: s, $, GET | After |
| --- | --- | --- | --- |
| 40 workers, no fault | 4 | 23.35, 0.0669, 43,989 | Identical |
| 40 workers, 10% killed | 12 | 29.80, 0.0808, 47,638 | Identical |
| 40 workers, one paused for 60 s | 6 | 26.93, 0.0778, 46,360 | Identical |
| 8 workers with 24 shards, no fault | 4 | 58.22, 0.0386, 28,550 | Identical |
| The same, 30% killed | 12 | 73.01, 0.0444, 31,023 | Identical |
| The same, one paused for 60 s | 6 | 66.38, 0.0448, 29,166 | 66.38, 0.0448, 29,180 |
| The same, 25 s lifetime | 4 | 61.40, 0.0540, 41,001 | Identical |
| 300 workers, no fault | 1 | 29.98, 0.633, 326,515 | Identical |
| 300 workers, 5% killed | 1 | 38.59, 0.783, 386,180 | Identical |
| 300 workers, one paused for 60 s | 1 | 36.11, 0.735, 354,255 | Identical |

None of 1,000 simulated histories with random faults has a violation.

## The handover lead

The planner restated the worker's lead, and the two had diverged: the worker allowed two rounds for
its successor to join, and the planner one. Both now call `compute_handover_lead`, with the
worker's formula.
