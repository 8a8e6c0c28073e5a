# `init` could not start from raw streams, and misjudged counts and outcomes

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** It refused impressions without a label column, listed counts such as `user_clicks_7d` as categorical, and
kept `converted` as a feature.

**Cause:** It read one schema, and knew few names of quantities and none of outcomes.

**Fix:** `--events LABEL=INPUT` writes `data.events`, with the most specific id that all streams share, and windows for
the user to review. More names count as quantities. A column is left out if its name is an outcome, or if it varies only
among the positive rows of the sample.

**Limit:** The roles still come from names, so the job needs a review. Times that are stored as integers need
`data.derived`.

**Test:** `test_job_from_raw_streams_trains_on_their_events` and `test_counts_are_numeric_and_outcomes_are_left_out` in
`tests/service/test_init.py`.
