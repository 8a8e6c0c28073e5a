# Pinning the release and its dependencies

## Problem

Changing two merge constants for large inputs by 2 and 10 times passed all model tests, because no test has 20 million clicks. No test opened anything that an earlier version wrote, and none ran with the lower bounds in `pyproject.toml`.

## Golden results

The jobs have 6,000 rows. To select the constants of larger inputs, they replace the row count in the summary that `create_model` gets. Replacing it earlier, in the data set, failed: staging compares it with the rows that it reads.

Measured by mutation: each of the 54 constants that `ClickCountWeights.interpolate` selects, and 19 constants at module level, was multiplied by 2 and by 10. A constant of 0 became 0.02 and 0.1. The first set of jobs detected 142 of these 146 changes. `DELTA_ROW_FRACTION` and `MAX_SHIFT` are limits that no job reached. A log with 100 fields of unique values and one whose click rate jumps now reach them.

PyTorch's bits depend on the CPU. A digest for each CPU type would be skipped on most machines, so these jobs pin the holdout metrics. The largest measured differences between its SSE, AVX2 and AVX-512 kernels were:

| Encoding | Log loss | Calibration |
| --- | --- | --- |
| `float32` | 1e-8 | 4e-8 |
| `quantized` | 2e-4 | 9e-3 |

One tolerance for both was the wrong guess, since stochastic rounding amplifies a difference in the last bit. The `float32` jobs detect all 12 changes of the six constants in `models/families/pytorch/settings.py`.

## The archive

A spec names the ETag of each log, and the emulator's ETag contains an inode number, so no restored log has it. One cancelled run therefore has staged input, which it reads without ETags. The other was submitted with the ETag `*`. Writing the archive on MinIO would give ETags that follow from the content, but the test would be skipped wherever MinIO is missing.

## Lower bounds

The first run with the lowest versions passed 1,289 of 1,291 tests.

| Library | Finding | Bound |
| --- | --- | --- |
| Typer | Up to 0.18, every command crashes on a `Literal` option. 0.19 works, but uses functions that Click 9 will remove, and sets no upper bound on Click. 0.26 no longer depends on Click | 0.26 |
| psutil | Before 7.1, `Process.cwd` can raise `FileNotFoundError` for a process that is exiting | 7.1 |
| NumPy | `Generator.zipf` gives other rows before 2.1, and on those the test that `fm` learns an exclusive or fails. The golden digests hold with 2.0 | 2.1 |

The NumPy case also shows a weakness of the merge rule. With 10 shards and 4 fields, `fm` reaches a log loss of about 0.29 on 22 of 24 samples of those rows, but 0.45 and 0.67 on the other two.
