# Requests by kind

## Problem

Requests were 35 to 46% of the bill of a job with two shards, and a quarter of that of 300 workers. We logged every request
of the small job at the emulator's store: `fm` with 4M parameters and 12 rounds, on 24 generated files of 400,000 rows that
were each linked five times. Figures are millionths of a dollar at list prices, measured once per format.

| Kind | Text | Gzip | Needed for |
| --- | --- | --- | --- |
| Reads of the training logs | 304 | 157 | |
| Writes of contributions and slices | 240 | 235 | |
| Heartbeats and attempt records | 195 | 55 | Takeovers and the stall timeout |
| Usage snapshots | 145 | 140 | The bound on what a kill hides |
| Manifests and their backups | 125 | 125 | Promises 2 and 3 |
| The client's polls | 110 | 68 | |
| Write probes and the final listings, in 8 buckets | 160 | 160 | One of each per bucket |
| Read markers | 55 | 60 | Promise 3 |
| All requests | 1,852 | 1,344 | |
| Functions | 2,187 | 2,511 | |

No kind exceeds 8% of the bill, and most serve a documented bound.

## Kept

| Change | Gain by itself |
| --- | --- |
| A run uses at most one bucket per shard | 120 (measured) |
| The client's watchdog skips rounds below 20 s, and its poll interval follows the expected run | About 50 for text and 5 for gzip (measured) |
| The first poll for a manifest waits for 0.5 s, unless an output needs it | 8 for text (measured) |
| The time of the first heartbeat follows the size of the round | Not measured by itself |
| One input is requested before the predicted first attempt | See below |

A reader slept for up to 0.3 s before its first request, also when it was the late worker for which the fleet waited.
Without stragglers, the simulation hides most of that. These runs add an exponential delay to each training, with a mean of 20% for
`fm` and 10% for `deepfm`. Each cell has two seeds (simulated).

| Variant | `fm`, 100 × 3,008 MB, two levels | `deepfm`, 40 × 1,769 MB, 100 rounds |
| --- | --- | --- |
| Before | 24.1, 23.1 s; $0.155, $0.151 | 413, 407 s; $0.716, $0.714 |
| No sleep | 22.3, 22.2 s; $0.150, $0.148 | 408, 401 s; $0.744, $0.733 |
| **Sleep only if one input is missing** | 22.7, 22.7 s; $0.149, $0.149 | 411, 404 s; $0.725, $0.715 |
| The same with three inputs | 22.7, 22.6 s; $0.149, $0.150 | 412, 406 s; $0.717, $0.713 |
| No sleep, and three or four inputs are polled | 22.2, 21.7 s; $0.154, $0.152 | 408, 407 s; $0.752, $0.745 |
| A step's reads start during the previous step's upload | 23.2, 22.9 s; $0.152, $0.151 | 413, 412 s; $0.719, $0.715 |

The chosen variant saves 2.6% for `fm`, and adds up to 1.3% for `deepfm`. We expected the last one to gain most, since a link is full duplex.
But the other readers must still download the late worker's output after its upload, which takes as long.

## Built and removed

| Change | Gain | Why it was removed |
| --- | --- | --- |
| Text is read in requests of 32 MiB | 149 for text, 51 for gzip | A worker holds four to six bodies. For the main job's text, their memory costs $0.008 and saves $0.005 (computed) |
| The first heartbeat of a typical task comes after up to 7.5 s | 75 for text, 35 for gzip | Workers with short tasks took over from a live worker with long ones |
| A worker takes its own sections from memory | About 20 | No reader then verifies that section in the store, and a run with persistent corruption no longer stalled |

## Not built

| Idea | Projected gain | Obstacle |
| --- | --- | --- |
| A pilot round without the empty contributions | 0.9 s and $0.023 at 300 workers | Promise 1 and its checker require a stored contribution of each shard |
| A later launch of the fleet | None | In a full-size run, the last empty contribution was stored after 4.5 s, because its worker started late. The pilot's rows took 2.1 s |
| Encoding on the second vCPU | Under 0.04 s a round | Restoring and encoding 700,000 rows takes only 74 ms (measured) |
