# The start of a worker

All figures are measured on a shared 32-core virtual machine, where they vary by a factor of 2.

## Loading kernels

Before it loads a cached kernel, Numba imports and installs all its compiler registries. Loading needs only its runtime. Skipping the rest took the kernels from 0.58–0.75 s (four runs) to 0.21–0.25 s (three runs). Pausing the garbage collector during imports took the sum with all imports from 0.96, 1.03 and 1.05 s to 0.78, 0.98 and 0.63 s, run alternately.

The same subclass of Numba's cache names each file after a digest of all imported modules, and accepts a read-only directory. It uses private attributes of Numba, which `tests/kernels/test_cache.py` covers. Checking only the kernel's own file, as Numba does, had left stale code after edits to inlined functions.

## Overlapping the start

A cold worker read the spec, loaded the kernels, created version 0 and waited for its first logs, partly in sequence. The first benchmark timed only imports and version 0, and so missed the download. `benchmarks/cold_start.py` measures real jobs from the start of the process. Its first runs gave 2.6 s for another reason: the small holdout was staged first.

Median seconds to the first row of 4 workers with 3,008 MB, in four alternating jobs each, on a loaded machine:

| Variant | Seconds | Gain by itself |
| --- | --- | --- |
| Everything | 0.95, 0.84, 1.36, 0.97 | |
| Logs are read only after the kernels are loaded | 1.43, 1.22, 1.49, 1.25 | 0.3 s |
| Numba is imported only after the spec is read | 0.90, 1.24, 1.11, 1.33 | Within the noise; at most one request, 0.05 s |
| No `gc.freeze` after the imports | 1.04, 0.89, 1.18, 1.23 | Within the noise; the skipped collection takes 0.03 to 0.06 s |
| No page faults during the imports | 0.87, 0.88, 1.87, 0.94 | None on backed memory. Otherwise creating version 0 fell from 0.9 to 0.08 s, and loading the kernels rose by up to 0.6 s |
| None of the four | 1.90, 1.46, 1.44, 1.37 | |

Writing version 0 in one pass, with the rounding to bfloat16 in a table of 256 factors, took its CPU time from 0.13 to 0.05 s for `fm`, and from 0.4 to 0.07 s for `linear`. Smaller blocks, meant to fit the cache, were 2 to 3 times slower: the cost was per call.

Before and after all changes, alternately on an otherwise idle machine, with 8 workers. The later commit also has faster kernels.

| Memory | Before | After |
| --- | --- | --- |
| 3,008 MB | 2.77, 1.85, 1.99 | 0.86, 1.15, 1.63 |
| 1,769 MB | 1.35, 1.80, 1.75 | 1.08, 1.74, 1.70 |
| 1,024 MB | 2.44, 3.74, 3.61 | 2.53, 2.67, 2.63 |
| 1,769 MB, loaded machine, 4 workers | 1.40, 1.82, 3.61 | 2.04, 2.19, 1.45 |
| The same without huge pages | 1.63, 1.37, 1.51 | 1.34, 1.25, 1.47 |

The goal of 1.5 s is met on backed memory from 1,769 MB, and not reliably on other memory at any size. Overlap cannot help a worker that is limited by its CPU share. Faulting in 400 MB takes 0.04 CPU seconds on backed memory and 1.4 to 1.7 on other memory, with 1, 2 or 4 threads. With 0.7 s of imports, the floor on such memory is 1.3 s at 1.7 vCPUs and 2.2 s at one.

On seven idle machines that return free pages to their hypervisor, without a CPU limit, imports and kernels took 0.55 to 0.92 s. The table added 1.1 to 2.0 s of system time, and was ready after 1.4 to 1.7 s with one thread, 0.9 to 1.1 s with two and 0.7 to 0.9 s with four.

A replacement was ready to apply deltas 0.7 and 1.3 s after its handler started, against 1.8 to 2.2 s before (one job each). If it loads a whole version instead, the download starts before the kernels are loaded.

Not built:

- Initializing a row at its first touch. The first batch touches every page, so only the metric would gain. Packing the touched rows avoids that; see below.
- Loading the merge kernels later. That moves about 0.1 s onto the critical path of round 1.
- A bfloat16 table of 150 MB, with a working copy of each touched row. It would save about 0.9 CPU seconds of faults on memory without backing, but adds a cache miss per feature, and memory that grows with the rows of a round. The undo log was moved into the rows to remove both.
- `MADV_POPULATE_WRITE`. It needs Linux 5.14, and holds the address space's lock, which the imports need.

## The packed table

The floor above assumed that a hash bucket has its own row from the start. But version 0 is a function of the seed, so round 1 needs only the rows that a shard touches, and they can be anywhere. `models/families/fm/lazy_table.py` gives each hash bucket the next unused row of the table at its first occurrence. A first batch then touches about 10 MB of the table and an index of 25 MB, in place of 400 MB. The index holds a hash that selects the row, so the training kernel did not change. After the contribution is encoded, the index is freed and the table is filled, during the barriers.

| Option | Why not |
| --- | --- |
| Packed rows in every round, beside a bfloat16 table | Memory would grow with the rows of a round. Packing costs 110 to 150 ns per row, and saves only about 50 in training and 70 in restoring |
| A hash table as the index | It would help `linear`, whose index has 200 MB, but needs resizing and a sort before encoding |
| Filling the table at the first delta | The faults would only move to round 2 |

The first version filled the table on four threads, which used up the CPU share while the worker had to merge. Seconds until round 1 is committed, at 3,008 MB after a pause, in four alternating jobs:

| Threads | Round 1 | Job |
| --- | --- | --- |
| 4 | 3.60, 2.84, 2.88, 3.21 | 6.26, 5.16, 5.20, 5.48 |
| 2 | 2.09, 2.64, 2.65, 2.64 | 4.22, 4.78, 4.90, 4.97 |
| **1** | 2.33, 2.27, 2.25, 2.28 | 4.64, 4.57, 4.54, 4.47 |

A caller that needs the table sooner, such as a worker's second shard, writes blocks from the other end. The next section's figures have four threads. Its two tables of whole jobs separate the packed table's gain from the rest: after a pause, the first row at 3,008 MB went from 1.9 to 0.7 s, and the other changes alone gain 0.2 s.

## The path to the first row

After the changes above, the first row still took up to 2.35 s at 3,008 MB and 2.5 s at 1,024 MB. A tracer in each worker recorded the clocks at every import, request and kernel. These are medians of 16 workers with 50M parameters, in two alternating jobs after 12 idle seconds, as wall seconds and, in brackets, CPU seconds from the start of the process. "After" includes the packed table, which trains round 1 without the 400 MB of page faults.

| Event | 3,008 MB, before | After | 1,024 MB, before | After |
| --- | --- | --- | --- | --- |
| Python and the runtime client are ready | 0.09 (0.09) | 0.07 (0.07) | 0.07 (0.07) | 0.07 (0.07) |
| The handler is imported and runs | 0.31 (0.31) | 0.21 (0.21) | 0.29 (0.23) | 0.28 (0.22) |
| The spec is read | 0.36 (0.36) | 0.26 (0.27) | 0.36 (0.26) | 0.35 (0.26) |
| The first chunk is requested | 0.79 (1.22) | 0.28 (0.28) | 1.31 (0.87) | 0.38 (0.27) |
| The control record and commit 0 are read, and the index is claimed | 0.72 (1.13) | 0.47 (0.51) | 1.28 (0.81) | 0.67 (0.45) |
| The first chunk has arrived | 1.12 (1.77) | 0.56 (0.59) | 1.91 (1.19) | 0.68 (0.45) |
| NumPy and Numba are imported | 1.70 (2.80) | 0.61 (0.64) | 3.35 (2.00) | 1.15 (0.73) |
| The kernels' modules are imported | 1.78 (2.91) | 0.67 (0.70) | 3.45 (2.05) | 1.25 (0.79) |
| The model is created | 1.98 (3.12) | 0.71 (0.74) | 3.92 (2.33) | 1.33 (0.83) |
| The first chunk is parsed | 2.00 (3.20) | 0.73 (0.78) | 3.94 (2.35) | 1.37 (0.86) |
| The first batch is trained | 2.03 (3.24) | 0.83 (0.91) | 4.09 (2.43) | 1.53 (0.95) |
| The contribution is stored | 2.49 (3.43) | 1.31 (1.40) | 4.57 (2.67) | 2.20 (1.34) |

The figure used to be taken when the model received its first batch. With the packed table, that left out up to 0.4 s of page faults at 1,024 MB, so it is now taken when the batch is trained. The benchmark also prints the first contribution and the commit of round 1, which show whether work was saved or only moved.

Medians of 8 workers in three alternating jobs, before and after all changes, the packed table included. Other programs kept 6 to 27 of the cores busy.

| Memory | Pause | First row, before | After | Slowest worker, after | Contribution, before | After | Round 1, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,008 MB | 15 s | 1.94, 0.97, 1.83 | 0.75, 0.74, 0.58 | 0.94 | 2.45, 1.46, 2.27 | 1.30, 1.21, 1.08 | 4.14, 3.92, 3.86 | 3.34, 3.37, 3.17 |
| 1,769 MB | 15 s | 2.62, 2.94, 2.89 | 1.23, 0.71, 1.11 | 1.48 | 3.11, 3.38, 3.41 | 1.68, 1.29, 1.57 | 4.91, 4.88, 5.24 | 4.59, 4.18, 3.89 |
| 1,024 MB | 15 s | 4.63, 4.74, 4.52 | 1.66, 1.49, 1.31 | 2.02 | 5.21, 5.20, 4.98 | 2.39, 2.55, 1.89 | 7.21, 7.45, 7.03 | 6.26, 6.70, 4.95 |
| 3,008 MB | None | 0.84, 0.82, 1.80 | 0.62, 0.65, 0.72 | 0.77 | 1.36, 1.30, 2.45 | 1.09, 1.12, 1.24 | 3.38, 3.51, 4.15 | 2.49, 2.52, 3.15 |
| 1,769 MB | None | 0.72, 0.98, 0.85 | 0.60, 0.63, 0.61 | 0.69 | 1.20, 1.38, 1.27 | 1.09, 1.12, 1.13 | 2.72, 2.89, 3.22 | 2.49, 3.19, 2.80 |
| 1,024 MB | None | 1.92, 1.73, 1.50 | 1.16, 1.11, 1.21 | 1.35 | 2.36, 2.22, 1.94 | 1.62, 1.62, 1.73 | 5.56, 4.15, 3.88 | 3.76, 5.70, 5.15 |

The goal of 1.5 s is met from 1,769 MB, and missed at 1,024 MB after a pause. There it is also missed on a busy machine: with 19 busy cores, ten jobs of 2M parameters took 1.53 to 1.77 s. Round 1 gains less than the contribution, and at 1,024 MB without a pause it was slower in two of three jobs: the table's page faults now compete with the merge, and their cost varies with the state of the memory.

Without the table's share, that is with 2M parameters and without the packed table, in five alternating jobs. These runs took the first row when the model received it.

| Memory | First row, before | After | Contribution, before | After |
| --- | --- | --- | --- | --- |
| 3,008 MB | 0.79, 0.78, 0.73, 0.87, 1.30 | 0.68, 0.58, 0.62, 0.61, 0.72 | 1.21, 1.22, 1.19, 1.30, 1.84 | 1.13, 1.05, 1.10, 1.09, 1.20 |
| 1,024 MB | 1.52, 1.70, 1.63, 1.39, 1.36 | 1.24, 1.19, 1.19, 1.07, 1.13 | 1.98, 2.18, 2.08, 1.86, 1.82 | 1.76, 1.67, 1.70, 1.52, 1.63 |

### CPU time

Whole jobs vary by 0.1 s, more than most of these changes. So each was switched off by itself in a single process, in 15 alternating runs. The table has the median and the range of the CPU milliseconds of the affected step.

| Change | Step | Without | With | Gain |
| --- | --- | --- | --- | --- |
| The cache holds an outline in place of the bitcode that Numba parses on load. The bitcode is parsed only to link the kernel into a new one | The parser's kernels, and round 1's | 44 (29–76) and 124 (86–235) | 30 (18–40) and 65 (32–81) | 73 |
| Environments that the code never references are not stored. Unpickling them imported modules of Numba's compiler | The same | 36 (23–41) and 103 (68–130) | The same | 44 |
| Numba's runtime is registered, not compiled: each kernel has its own copy of the compiled part | The parser's kernels | 60 (46–102) | 30 (18–40) | 30 |
| Each source file is searched and hashed once, not again for each module that imports it | The kernels' modules | 66 (41–86) | 46 (33–66) | 20 |
| No garbage collection during the handler's imports, or before the first invocation | The handler | 154 (122–231) | 128 (104–160) | 26 |
| The model's kernels load at their first call, in place of a trial round on a tiny model | Up to the contribution | 64 (45–112) | 39 (19–53) | 25 |

The first three also lowered the resident memory from 152 to 120 MB, and the page faults of loading from 4,700 to 1,600. In jobs at 1,024 MB, they moved the contribution from 1.92, 1.97, 1.74, 1.79, 1.96 s to 1.76, 1.67, 1.70, 1.52, 1.63 s.

The last change is the weakest. The merge takes back 15 of its 25 ms, and round 1 shows no gain: 2.27 s without it and 2.32 s with it, as medians of seven jobs at 1,024 MB. It stays because the first row came 0.10 s and the contribution 0.09 s earlier in those jobs. With an empty cache, four workers compile in the middle of round 1, and the job still had no takeover.

A wrong guess: the first version dropped every environment without constants. But `print` in a called function checks that its environment exists, and then deadlocks without the GIL. Now an environment is dropped only if the kernel's LLVM code never refers to it, and a test prints.

### Waiting

Seconds in alternating jobs with 2M parameters:

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| The first launch requests round 1's logs right after the spec, not after the control record, commit 0 and its claim | Contribution at 3,008 MB | 1.25, 1.21, 1.24, 1.22, 1.31 | 1.18, 1.18, 1.14, 1.16, 1.16 |
| | The same at 1,024 MB | 1.67, 1.58, 1.60, 1.64, 1.44 | 1.76, 1.67, 1.70, 1.52, 1.63 |
| A root of the launch tree creates its Lambda client before it imports Numba, with the garbage collector paused | The start of the median of 17 children, at 3,008 MB | 1.11, 0.85, 0.80 | 0.61, 0.41, 0.43 |
| | Round 1 of 3 roots and 6 children, at 1,769 MB | 2.78, 2.76, 2.69, 2.85, 2.81 | 1.97, 2.16, 2.19, 2.09, 2.14 |
| A small plain-text holdout is split by byte range, unless the training rows are staged anyway | First row at 1,769 MB | 1.90, 1.97, 1.99 | 0.74, 0.75, 0.73 |
| | Round 1 | 2.81, 3.04, 2.87 | 1.61, 1.62, 1.64 |

The early download helps a worker that waits for its link. One that is limited by its CPU share gains nothing. It seemed 0.08 s slower in those five pairs, but ten more in the opposite order gave medians of 2.20 s without and 2.23 s with it. A worker that finds a later round open, or its index taken, has wasted three requests.

Roots used to postpone Numba only until the spec was read, which takes 0.04 s. Then botocore's 0.27 s shared the GIL with it. Postponing Numba by another 0.15 s, until the requests were sent, gained nothing: 0.42, 0.52 and 0.49 s.

The holdout's metrics are integer sums, so its split cannot change them. Those of PyTorch models can change in their last bits, and equal the reference's either way. Submission still parses every row of a small holdout, so a malformed row is still refused at once. A holdout that is replaced in the store during the run now fails the run at the evaluation, as a large one does. A compressed or Parquet holdout is still staged, because otherwise every shard would decode all of it.

### Not built

- Downloading further chunks while the first three wait for the kernels. The contribution came at 0.96, 1.08, 1.00, 1.68, 1.01 s in place of 1.13, 1.05, 1.10, 1.09, 1.20 s at 3,008 MB. But at 1,024 MB it came 0.13 s later, and the first row 0.16 s.
- Parsing the first three chunks one after the other. At 1,024 MB the first row came at 1.09, 1.19, 1.18, 1.07, 1.12 s in place of 1.24, 1.19, 1.19, 1.07, 1.13 s, which is within the noise, and at 3,008 MB nothing changed. Downloading the first chunk alone would also only reorder work.
- Importing less of this package. Its modules take 38 ms before the handler runs, and none takes more than 2.2 ms. `tomllib` and `difflib`, which a worker does not need, take 3.5 ms together.
- Signing the Invoke request with `botocore.auth` alone. That import takes 0.13 s, as much as the whole client's. Only the 0.08 s of creating the client would be saved, and its retries and error parsing lost.
- Avoiding SciPy and PyYAML, which Numba imports in 26 ms if they are installed. The worker image has neither. BLAS already starts no threads there.
- A worker without Numba, which would load the object code through llvmlite. It would save about 0.22 of the remaining 0.55 CPU seconds of imports and kernels, or 0.4 s at 1,024 MB (projected). It needs our own dispatcher, Numba's C extensions without their package, and lazy intrinsics, all on private interfaces. This is what remains for 1,024 MB: of the other 0.33 s, Python, the runtime client, asyncio, NumPy and llvmlite take 0.25.
