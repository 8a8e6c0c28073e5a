# The start of a worker

All figures are measured on a shared 32-core virtual machine, where they vary by a factor of 2.

## Loading kernels

Before it loads a cached kernel, Numba imports and installs all its compiler registries. Loading needs only its runtime. Skipping the rest took the kernels from 0.58–0.75 s (four runs) to 0.21–0.25 s (three runs). Pausing the garbage collector during imports took the sum with all imports from 0.96, 1.03 and 1.05 s to 0.78, 0.98 and 0.63 s, run alternately.

The same subclass of Numba's cache names each file after a digest of all imported modules, and accepts a read-only directory. It uses private attributes of Numba, which `tests/test_kernel_cache.py` covers. Checking only the kernel's own file, as Numba does, had left stale code after edits to inlined functions.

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

- Initializing a row at its first touch. The first batch touches every page, so only the metric would gain.
- Loading the merge kernels later. That moves about 0.1 s onto the critical path of round 1.
- A bfloat16 table of 150 MB, with a working copy of each touched row. It would save about 0.9 CPU seconds of faults on memory without backing, but adds a cache miss per feature, and memory that grows with the rows of a round. The undo log was moved into the rows to remove both.
- `MADV_POPULATE_WRITE`. It needs Linux 5.14, and holds the address space's lock, which the imports need.
