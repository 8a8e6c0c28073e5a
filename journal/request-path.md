# The request path

**Problem.** A request of 100 rows took 1 to 1.5 ms, of which the kernels took a few percent. The rest was Python per column and the
set-up of a converter per call. Four threads had a third of the throughput of one.

## Reading the values

One kernel hashes all columns, with the value kernels of training. It accepts only what it can hash without first converting it
to text. For anything else, and for every invalid value, `predict` uses the general converter, which therefore has all error messages.

The kernel needs Python's values in some buffer. Measured, in µs for 1,500 values:

| Encoder | Strings | Integers | Floats |
| --- | --- | --- | --- |
| MessagePack (msgspec), chosen | 8 | 5 | 4 |
| `pickle` without its memo | 30 | 26 | 16 |
| `marshal`, version 2 | 54 | 15 | 16 |
| Only `set(map(type, values))` | 31 | 32 | 31 |

MessagePack turns times, durations and UUIDs into strings, which would skip their refusals. A strict `msgspec.convert` finds them
for 12 µs, so it runs only if the kernel has seen a string of such a shape. A wrong guess: that check accepts a `Decimal` as a
float, which the differential test found. Decimals are now encoded as numbers. A member of a plain `Enum` still counts as its value,
although the converter refuses it. Reading CPython's own `str` and `int` was not tried, because their layout changes between versions.

Arrow batches and NumPy arrays are read in place, through their C interfaces. pandas through Arrow took 1.85 ms, and through
`to_numpy(object)` 0.47 ms, both on a busy machine.

## Results

`python -m benchmarks.request_latency`, on four cores of an otherwise idle AMD EPYC VM. Measured: the median of three runs, with the
range in parentheses. The first two columns ran alternately. The last three are from a later series, which alternated with the second.

| 100 rows, 15 fields | a154f47: p50, µs | One kernel: p50 | Final: p50 | Final: p99 | Final: 4 threads, 1,000 rows |
| --- | --- | --- | --- | --- | --- |
| `fm`, dict of lists | 1,369 | 49 | 50 (49–88) | 113 | 1.8× (1.7–2.2) |
| `fm`, dict of numeric arrays | 1,054 | 43 | 41 (39–67) | 124 | 3.2× (3.0–3.7) |
| `fm`, Arrow | 967 | 66 | 63 (63–112) | 153 | 3.6× (3.1–3.6) |
| `fm`, 2-D array | | 67 | 110 (58–111) | 180 | 2.6× (2.3–2.8) |
| `fm`, list of dicts | | 106 | 128 (103–174) | 248 | 0.8× |
| `fm`, pandas | 2,582 | 334 | 339 (339–349) | 617 | 0.7× |
| `deepfm`, dict of lists | | 77 | 84 (83–118) | 186 | 4.1× (3.5–4.3) |
| Two lists of 5 values | 2,352 | 173 | 197 (179–205) | 379 | 1.0× |
| Two derived columns | 3,058 | 1,470 | 1,515 (1,443–2,009) | 2,196 | 0.7× |
| LightGBM 4.7 with its defaults, 2-D array | 253 | 246 | 256 (246–281) | 377 | |

A core of this VM runs at one of two speeds, which explains the ranges, and a factor above 4.

## Threads

| Step, for `fm` on Arrow | Four threads over one |
| --- | --- |
| Separate kernels and NumPy calls, with about six releases of the GIL (busy machine) | 1.1 to 1.7 |
| Hashing, logits and the sigmoid in one kernel | 1.6 to 2.0 |
| That kernel spins for the GIL before it returns | 3.1 to 3.6 |

The second row was a surprise, because the kernel alone scaled by 2.8 to 3.9. A thread that finds the GIL taken sleeps, and there were
18,000 sleeps in a second. With the spin there were 300 to 900. It costs CPU time only while requests overlap. With a copy of each
NumPy array, the spin gave only 1.5 to 2.3, so those are read in place.

List fields are now flattened in the same kernel. On one core, 100 rows with two lists fell from 153 to 101 µs as a dict of lists, and
from 135 to 55 µs as Arrow. Four threads give 2.2 and 3.5 times the throughput (measured once each, on a busy machine).

| Tried for Python objects | Outcome |
| --- | --- |
| A spin that is four times as long | No gain: 2.0 instead of 1.8 for a dict of lists, and 2.0 instead of 2.2 with list fields |
| Reading a pandas frame by column | Merely getting the 15 arrays holds the GIL for 244 µs, which exceeds the kernel's time for 1,000 rows. Not built |

## What is left

- Python objects must be read under the GIL, which bounds lists of values, lists of dicts and pandas.
- Several heads, other ranks and mapped tables use the hashing kernel, but separate kernels after it.
- DuckDB needs about 0.5 ms per expression. One query for all expressions would divide that, and was not tried.
- A check for shifted input takes longer than a request, so only the first 1,000 rows and then every 1,000th request get one.

## The server

Starlette and uvicorn were chosen over aiohttp without a measurement, because their compiled parts, uvloop and httptools, were
dependencies already. It now [parses with h11](bugs/http2-upgrade-drops-request-body.md), and these figures predate that.
`python -m benchmarks.server_load` has three processes with Triton's client, and replaces the model every second.
Measured in three runs: 41,119 responses, all with the bits of the model that they name, at 1,190 to 1,600 a second, with p50
2.0 to 2.2 ms and p99 4.1 to 4.8 ms at the clients. So `predict` is a small part of a request there. The rest was not profiled.
