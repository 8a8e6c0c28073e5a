# Exports of large tables

**Problem.** At 1B parameters, `export` needed 19 GB and `predict` 7.8 GB, because both held the table as one tensor.

## Format

| Question | Options | Choice |
| --- | --- | --- |
| How is a set of files replaced atomically? | Rename a directory; switch a symbolic link; name the shards after their content | The last. A directory may have the user's other files, and an object store has neither renames nor links. `model.safetensors` stays the commit |
| One file per slice, or a fixed size? | | 2²⁴ parameters. The files then do not depend on the shard count, and `reference` writes the same ones |
| Which type? | float32; safetensors' BF16; uint16 | uint16 if that loses no bit. NumPy cannot load BF16 without a further package |
| When are checksums verified? | At load; at a shard's first use | At load, on all cores. A bidder must not find damage during a request, and one row uses 20 of the 60 shards anyway |
| From which size? | 2²⁶, where the digest changes; 300M | 300M, about the most that workers of 3 GB could train before. Those users still ship one file |

Two exports to one directory could delete each other's shards, so they lock it. The store has no lock. There, an export deletes only
the shards that the replaced description names, and a killed upload leaves its own behind.

## Prediction

The predictor copies a batch's rows into a small table, and calls the unchanged kernels with hashes that select them. Kernels that
read the shards directly would need a second version of each family's forward pass, and were not tried.

`python -m benchmarks.large_tables.prediction` has 1B parameters of type `fm`, 20 Zipf-distributed fields and no parsing. Measured
in CPU time on an overloaded machine, with the files in the page cache, alternately three times after a warm-up:

| Rows per batch | Private table of 4 GB | Mapped shards |
| --- | --- | --- |
| 50,000 | 0.51 to 0.67 µs per row | 1.42 to 1.77 |
| 100 | 0.67 to 0.99 | 5.16 to 5.40 |

The predictions were equal, and mapping and verifying took 0.20 s. A small batch paid for about three NumPy calls per shard, or
0.45 ms. With a gather kernel over the shards' addresses, the same benchmark measured 1.62 to 1.71 µs per row for batches of 100
(private: 0.65 to 0.94), and 1.02 to 1.16 for 50,000 (private: 0.59 to 0.60). Reads from a cold disk were not measured.
