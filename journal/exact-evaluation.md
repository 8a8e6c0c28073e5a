# The metrics of `evaluate`

**Problem.** Users compare `evaluate` with scikit-learn, and a run's AUC comes from a histogram with 1,024 bins per logit, or 64 for a segment.

The histogram needs constant memory, but counts close predictions as ties. `evaluate` instead keeps each row's prediction, label and
weight. It sorts the positives once, and searches each sorted block of negatives among them. In the tests, log loss, AUC and
calibration agree with scikit-learn to a relative 10⁻¹², also with weights, segments and several heads. Measured once on one
core of a busy machine, 100M Parquet rows with 20 fields took 72 s and 4.6 GB.

An export has no paths, so a label of `data.events` is a column unless the caller names its stream. The job's own `label_cutoff` would
make all newer rows immature, so it is only a lower bound of the default.
