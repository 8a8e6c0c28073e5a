# The time of compiling the kernels

## Problem

A cold `python -m scatterfit.warmup` took 10 CPU minutes, and the parser of delimited text alone took 80 s of the first `demo`.
A listener on Numba's events showed that three quarters of the parser's time were in LLVM.

Numba links every callee into its caller, and then optimizes and generates code for the whole module again. The rules for
numbers, times and UUIDs are seven calls below `parse_rows`. A function also inherits `forceinline` from the caller that first
compiles it, so those rules were inlined at each use: `parse_rows` had 33,000 lines of LLVM code.

## Options

CPU seconds for an empty cache, measured once each on a loaded machine:

| Variant | Delimited text | `fm` |
| --- | --- | --- |
| Numba's pipeline | 80 | 41 |
| No wrapper and no machine code for inlined functions | 59 | 38 |
| Those are not optimized either | 47 | 28 |
| The second row, large callees linked after the optimization, and no signatures for constant arguments | 25 | 35 |
| The last two rows together | 21 | |

`kernels/compiler.py` has the second row and the late linking. `parse_rows` now has 9,400 lines, and the whole warm-up takes
under 3 CPU minutes. The other two changes were dropped for the speed of the result: Numba removes reference counts level by
level, and without its constant arguments the update of `fm` kept 244 of its 530 lines with vectors.

Timing could not show a difference on that machine, where one kernel varied by a factor of 2. Counting the lines, vector
operations and reference counts of each cached kernel before and after did.
So did both versions as concurrent processes on one core: the fastest of ten rounds of `fm`, `linear` and `deepfm` differed by
-3% to +5% on three cores, with a median of +1%.

## Whole commands

Seconds on two cores of an idle machine, in three alternating runs with compiled bytecode and no reused inspection (measured):

| Command | a154f47 | Now |
| --- | --- | --- |
| The first `demo` | 73.3, 69.1, 69.4 | 43.6, 43.5, 41.2 |
| `train` of 60,000 rows | 6.5, 5.8, 5.9 | 6.3, 6.5, 6.3 |
| The same with an empty registry | 13.0, 13.1, 13.0 | 13.2, 13.3, 13.6 |

The goal of 35 s for the demo is missed. Half of a small `train` is the one worker's start and round. The gate runs in a cold
function and sends over a hundred requests one after the other.
