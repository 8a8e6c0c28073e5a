# A warm start evaluates on a converted copy of a trained file

**Found by:** a model that audited an earlier release

**Symptom:** With a re-encoded trained file under another path as `data.holdout`, the metrics were too good.

**Cause:** Only rows with instants were counted, and only those counts identify a copy.

**Fix:** A run with a registry, a base or a range also counts each file without instants. The submission compares a
holdout without instants with those counts, by reading it whole if it has at most 1 GiB.

A copy of a part of a file is found by the [sample](../chain-record.md#sampled-rows) of its day.

**Test:** `test_part_of_a_trained_file_is_no_holdout` in `tests/nightly/test_sampled_rows.py`, and
`test_converted_copy_without_times_is_no_holdout` in `tests/nightly/test_late_rows.py`.

Still open are a larger holdout, a copy of under about 3% of a day, a copy after a change of features or bins, and a copy of
what a run without a registry, a base and a range has trained on. Counting in every job was tried, and closes the last case. The model's digest
stays, and a `linear` job of 2 million rows and 12 fields took 3.8 to 4.3 s of CPU instead of 3.2 to 4.0 s (measured alternately, six warm runs each).

With that change, `tests/planner` and `tests/released` pass, and seven plain `linear` jobs keep their digests and have no refusal: without times, with missing times and
the years 1 and 9999, with 1,000 files, and with up to 6,000 hours and 300 shards. The manifests keep their size. It is not applied because of these costs, which the planner omits
(measured on the emulator, one run each):

| Job | Figure | Without counts | With counts |
| --- | --- | --- | --- |
| 600,000 rows of 6,000 hours, 300 shards | `result.json` | 1,091 bytes | 457,519 bytes |
| 4 million rows of 768 hours, 300 shards, 2 workers | Peak memory, planned as 550 MB | 668 MB | 763 MB |
| The same with 4,096 hours | Peak memory, planned as 550 MB | 670 MB | 760 MB |

Those runs preceded the [merge in groups](final-merge-of-row-counts-exceeds-memory.md). The fault tests, frames, Criteo text and the other model types were not compared.
`test_converted_copy_of_the_first_run_of_a_manual_chain_is_no_holdout` in
`tests/nightly/test_open_chain_bugs.py` is expected to fail.
