# The bins of a timestamp

## The problem

With quantile bins, every row after the logs falls into the last bin, which has the level of the last hours. A second
fit of the intercept for that bin needed 200 lines of rules, and missed crosses, shuffled orders and `holdout_fraction`.

## Options

- **The hour of the week for all values** would destroy a sign-up time. It was not run.
- **The hour of the week for the last four weeks and all later values (chosen).** Older values keep their quantiles.
- **The hour of the week in a single week** was tried first. A trend then looks like a cycle: on 7 shuffled days that fall
  by 0.1 logits a day, the next day had a calibration of 1.69 (measured). Logs of under two weeks get the hour of the day.

The wrong guess was that the bins alone suffice. The last bin had also followed lasting changes, and the new bins absorb
a part of each change, which hides it from the fit. So the fit sorts by the timestamp, averages the predicted rate over
each week, and takes the median of three levels: the last week, the last day, and that day without its effect of a week
earlier. Calibration on later weeks, for 200,000 shuffled rows of 14 days with four other fields (measured, one run each):

| Logs | a154f47 | Bins and the last week's level | Bins and the median |
| --- | --- | --- | --- |
| Weekly cycle | 1.31 | 1.00 | 1.00 |
| Late labels | 0.16 | 0.97 | 0.97 |
| Trend | 0.99 | 0.89 | 0.98 |
| A fall on day 4 | 1.03 | 0.99 | 0.99 |
| A sale on days 8 to 11 | 1.00 | 1.42 | 0.99 |
| A rise on day 12 | 1.00 | 0.71 | 0.98 |
| A fall on the last day, now with a delay of 0 | 1.04 | 1.32 | 0.98 |

The price is that single weekdays keep a part of a past change: the first later day has 0.82 after that sale and 0.90
under that trend. Under the weekly cycle, it went from 1.50 to 1.01. No real data set of this project has a timestamp feature.

The expected failure is
`tests/models/evaluation/test_segment_calibration.py::test_every_weekday_is_calibrated_after_a_sale_with_a_timestamp_feature`.
