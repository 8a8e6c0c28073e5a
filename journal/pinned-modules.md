# Pinned modules

## Problem

A `torch` model is its tensors and the user's code, but a run stored only an unnamed sequence of values. Workers, the
gate, an export and `predict` each imported whatever the builder's name resolved to, and loaded the values by position.
Runs succeeded with exchanged tables, or with rounds that different networks had trained.

## Decision

| Check | Stored in | Finds |
| --- | --- | --- |
| A digest of each source file | The spec, every slice and delta, and the export | An edit, before the edited code runs |
| The name, shape and group of each tensor | Every slice and delta | Other tensors, also in a warm start, where the code may change |
| The outputs for fixed rows and fixed tensors | Every slice and delta, and the export | Equal source that computes another function: the order of a `set`, or a changed configuration file |

The third check is needed because tensors are ordered by name. Before, a module whose `forward` iterated over a `set`
at least failed its export. Ordered by name, it would have been served with its fields in another order.

| Rejected | Reason |
| --- | --- |
| Storing the source | Whoever can write to the bucket could then run code in every client |
| A record that the first worker writes | An edit between the submission and the cold start would go unnoticed, and every copy, repair and prune would need to know one more object |
| A digest of the file's bytes | A formatter or a comment would stop `predict` |
| `ast.dump` | Its text differs between Python versions, and the client's need not be the image's |
| Accepting edited code whose fixed outputs are equal | 16 rows do not show an edit of a threshold |
| Ending a worker's process after user code | Lambda counts that as an error, and clients need scoped settings anyway |

## Cost

A slice or delta of a `torch` run is longer by about 70 bytes per tensor and up to 1.3 KB of outputs (computed). A
worker calls the builder once more at its start, and twice more for the evaluation. `dcn` has none of these costs.
