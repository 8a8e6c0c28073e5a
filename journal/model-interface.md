# One interface for sparse tables and dense tensors

The protocol's `Model` moves opaque bytes. A second model family on that interface would have repeated the encoding, summing, slicing and delta code. So a model became a list of arrays, each with an exchange, and a learner that only trains locally (`models/interface/composite.py`). With one array, the payloads have no framing, and the hashed models' bytes did not change.

| Decision | Alternative | Reason |
| --- | --- | --- |
| A dense tensor has its own exchange | A table whose rows are all touched | Not built. One vector mixes the scales of many layers, Adam's second moments can fall, and counters need exact int64. The default `dcn` has 33,000 dense values against 50M sparse ones, so quantizing them saves little |
| The module is a working copy, overwritten by each task | The hashed models' undo log | `nn.Embedding` needs contiguous weights, and the table has an accumulator column. A copy also survives any exception and any in-place change by user code. It costs 4.5 bytes per parameter twice, and one pass over the table per task |
| The first delta holds whole tensors | Every worker derives version 0 | Initializers may differ between CPUs, and user code may be unseeded. Additive deltas would then leave the replicas different forever. Frozen tensors are in the slices for the same reason. `dcn` draws its table from integers and avoids the transfer |
| Seeded global generators under a lock | A generator per task | `nn.Dropout` takes no generator. The reference run of type `torch` therefore trains one shard at a time; `dcn` draws nothing and takes no lock |
| `torch.set_deterministic_debug_mode` | `torch.use_deterministic_algorithms` | The second took 1.9 s on its first call, as long as importing PyTorch (2.0 s), both measured |
| Numba kernels for AdaGrad and Adam | `torch.optim` | The state is part of the version, and sparse gradients need no sorting: 1.2 µs per row of 39 fields for AdaGrad (measured) |
| The remainder joins the last minibatch | A short last minibatch | Batch normalization rejects one row |
| Modules from the job's directory are imported again for each run | Python's module cache | A warm emulated worker would train yesterday's `model.py` |

## Speed

Measured on one thread of a busy AMD EPYC, 39 fields, batches of 256. Matrix products reached about 60 GFLOP/s, but the cross layers' elementwise products over 312 columns cost as much. Two cross layers took 15.7 µs per row and one took 11.5 µs, at log losses of 0.13836 and 0.13846 (4M generated rows, one run each), so one is the default. Folding the last cross layer into the output projection removes its full-width products; the runs afterwards took 11.3 to 16 µs, so a gain was not separable from the machine's noise.

## Cold starts

No takeover happened in round 1, which includes importing PyTorch, in three runs without faults (4, 6 and 4 workers, on a machine loaded beyond its core count). With a lifetime of only 30 s and 50M parameters, there were 5 takeovers beside 13 handovers, in rounds 2 to 10.
