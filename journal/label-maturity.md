# Late labels

## The problem

Late labels and a real fall give the same rows. The fit guessed: labels that mature over days had a calibration of 0.24,
and a real fall one of 2.5. `data.label_delay_seconds` now decides.

## Where rows are dropped

The reader drops them, so samples, tuning, training and the gate agree. Excluding their times like a range would skip
whole files, but the result must count their rows and positives. The holdout needs no counts, and skips them.

## The default cutoff

A sample's percentile would let a sample decide which rows are trained, and a pass by the workers would add a stage.
Neither was built. The sample gives only a lower bound, and the client reads the files and row groups above it. The rank is
exact for small inputs, scanned text and unfiltered Parquet. Otherwise it is a thousandth of an estimated count.

## The refusal

The fit finds the best linear ramp between two levels in the last half of its cells. A plateau is at least 1.5 times as long as
the ramp, under 0.72 of the earlier level, and under 0.8 of every earlier stretch of its length. Failures (simulated):

- A limit of 5 cells for the ramp missed steps of four days under a daily cycle.
- Using the rows before a plateau that the holdout lacks would give a single week with a low weekend the weekdays' level.
- A sharp drop at night refused 6 of 144 single days without a time. With a time, logs of under 1.5 days are exempt, and none of
  432 daily cycles is refused.

## The fit in time order

Workers sum the labels of each hour, and the fit sorts its sample by time and scales it to those sums. Calibration with
`shuffle = true` on the workloads of `benchmarks/order/daily_logs.py`, 1.4 million rows, 8 shards (measured, one run each):

| Logs | a154f47 | In time order |
| --- | --- | --- |
| Late labels | 0.93 | 1.00 |
| Rising, falling | 0.85, 1.21 | 1.01, 1.04 |
| A step 7 days before the end | 1.16 | 1.02 |
| Drifting crosses | 1.34 | 1.09 |
| Weekly cycle and a trend | 0.85 | **0.85** |

The last row was [fixed later](bugs/weekly-cycle-hides-trend.md). None of the 23 workloads is refused, and in time order none moved away from 1 by more than 0.01.

## Open: slow labels without a declared delay

With a mean delay of 7 days in logs of 14, the offset is 0.26 too low. If the labels were read 3 days after the last row, the fit
follows them as a trend, and it is 0.93 too low (measured on generated logits). The expected failure is
`tests/models/evaluation/test_intercept.py::test_labels_that_mature_over_days_are_refused_or_get_the_mature_level`.
