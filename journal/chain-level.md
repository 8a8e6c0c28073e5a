# The level of a chain of single days

## The problem

Sunday's model overpredicts Monday by the weekend's effect. [Fixed rules](bugs/one-day-chain-has-last-days-level.md) each harmed another shape.

## What is stored

Daily click rates would count a weekend twice if a weekday or timestamp feature has learned it, so they were not built.
The gate already scores both models on the same rows. The ratio of their mean predictions is the change that no feature
explains, and needs no labels. It is stored with the verdict, and each spec carries those of the last five weeks, so a
submission reads one further record. The gate judges the calibrations without the forecasts, since a forecast rise would hide lost clicks.

## The rule

The forecast is the median change of the same weekday, and of two the smaller one, so that a step does not recur. It applies only if it
has predicted the stored changes better than no change. Errors on the next day from the third week on, with 2% noise in each
day's level (`benchmarks/order/level_rules.py`, simulated, root mean square and mean of each chain's largest):

| Levels | Last day | Forecast |
| --- | --- | --- |
| Constant | 2.0%, 4.4% | 2.0%, 4.4% |
| Weekends of 25% | 12.2%, 27.0% | 2.7%, 6.0% |
| A sine of 25% | 16.0%, 26.4% | 3.0%, 6.5% |
| A daily fall of 3% | 3.7%, 7.1% | 3.3%, 6.7% |
| A step of 25% | 3.7%, 13.0% | 3.8%, 13.0% |
| Independent days | 14.7%, 33.3% | 15.2%, 34.3% |

With 3.5% noise, or about 800 clicks a day, the largest error under weekends is 11%.

Real chains of 21 nights with 20,000 rows each, from the third week on (`benchmarks/order/chain_levels.py`, measured, no night refused):

| Levels | Calibration on the next day |
| --- | --- |
| Weekends or a sine of 25%, 3 seeds each | 0.96 to 1.05 |
| Weekends, with a weekday, a timestamp or neither as a feature, and three kinds of holdout | 0.96 to 1.09 |
| A daily fall of 3%, 3 seeds | 0.97 to 1.06 |
| A step of 25%, which one of 3 seeds has in that week | 0.81 to 1.02 |
