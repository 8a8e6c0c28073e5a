# Comparing two models

## The problem

The log loss of one model on a usual holdout has a 95% interval of about ±1%, and variants differ by 0.1%. So two separate figures often rank them wrongly.

## The interval

| Option | Verdict |
| --- | --- |
| A bootstrap over rows or groups | Rejected on paper: each of hundreds of samples sorts all rows for the AUC, and the result depends on a seed |
| The spread over 20 random blocks of rows | Rejected on paper: it is itself noisy, and a rare segment has blocks without a click |
| **Each row's influence on the metric, summed by group** | Chosen. One sort, and within 4% of a jackknife over scikit-learn's metrics |

Coverage of the true difference in 4,000 simulated comparisons of 4,000 weighted rows each (the generator is in `tests/models/serving/test_paired_metrics.py`):

| Rows | Log loss | AUC | Calibration |
| --- | --- | --- | --- |
| Independent | 94.7% | 95.1% | 95.3% |
| Groups of 8, declared | 94.8% | 95.2% | 95.7% |
| Groups of 8, not declared | 94.6% | 95.0% | **73.7%** |

I expected undeclared groups to hurt the log loss too. Here the labels of a group are independent given its rows, which is most of that variance.

Groups are identified by 32-bit hashes. Collisions merge a few independent groups, which leaves the variance unbiased.

## The same rows

Each model reads the input by its own rules, since their features, filters and delays may differ. The rows are then paired by their position in the input.
Refusing different filters would be simpler, but training without some traffic is an ordinary experiment.

On a million rows with 20 fields, an `fm` against a `deepfm` took 2.8 s, and 4.8 s with a group and two segment columns (one run each, at a load of 37 on 32 cores).
