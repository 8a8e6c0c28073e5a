# The metrics of `evaluate`

**Problem.** Users compare `evaluate` with scikit-learn, and a run's AUC comes from a histogram with 1,024 bins per logit, or 64 for a segment.

The histogram needs constant memory, but counts close predictions as ties. `evaluate` instead keeps each row's prediction, label and
weight. It sorts the positives once, and searches each sorted block of negatives among them. In the tests, log loss, AUC and
calibration agree with scikit-learn to a relative 10⁻¹², also with weights, segments and several heads.

An export has no paths, so a label of `data.events` is a column unless the caller names its stream. The job's own `label_cutoff` would
make all newer rows immature, so it is only a lower bound of the default.
