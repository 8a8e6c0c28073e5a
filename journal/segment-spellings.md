# Segments are hashed as spelled

## Problem

A segment column was hashed like a feature, as canonical text under the notations that the training sample had kept. So a
spelling that only the holdout had, or any spelling of a column that only `evaluate --segment` named, was merged.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| Choose the value rules from the holdout too | Changes the model's hashes by its holdout, and does not help `evaluate` |
| Let workers refuse two spellings in the holdout | Fails a trained run for a valid file |
| Hash as spelled, and never merge | Splits `7` from the `7.0` that pandas writes in each file with a null, and `True` from a typed boolean |
| Hash as spelled, and merge when the segments are chosen | Chosen |

Each sampled spelling is recorded with its canonical hash and its writer. The spellings of one canonical text are one segment
unless a writer has two of them. Each delimited or typed file is a writer. The strings of Parquet and JSON, partition values
and fractions count as one writer, because there the spelling is the value.

`evaluate` and a small holdout see all rows. In a large holdout, a spelling outside the sample goes to the other values instead
of a wrong segment. The exception is `7.0` beside `7`, which is so common between files that both always name the segment.

A text column is hashed a second time for each segment. That cost was not measured. `FeatureSpec.has_spelled_segments` is false
in the specs of earlier releases, whose stored segments have canonical hashes.
