# Refusing a leaked label

A column that is filled after the click makes the holdout look excellent and the served model useless. The gate bounded only
regressions, so it promoted such a model. A bound on the gain must still pass more rows, a better model type and a new feature.

Holdout AUC of `fm`, and the chosen measure (measured once each with `python -m benchmarks.gate_gains`; the leaks are synthetic):

| Change | Frappe | Share | MovieLens-1M | Share |
| --- | --- | --- | --- | --- |
| Twice the rows | 0.970 to 0.981 | 0.24 | 0.795 to 0.816 | 0.09 |
| Ten times the rows | 0.924 to 0.981 | 0.54 | 0.753 to 0.816 | 0.23 |
| `linear` to `fm` | 0.937 to 0.981 | 0.48 | 0.790 to 0.816 | 0.11 |
| `fm` to `deepfm` | 0.981 to 0.986 | 0.17 | 0.816 to 0.812 | -0.02 |
| Adding `user`, or `item` | 0.973 to 0.981 | 0.20 | 0.692 to 0.816 | 0.37 |
| Leak: a copy of the label | to 1.000 | **0.65** | to 1.000 | **0.86** |
| Leak: 5% flipped | to 0.994 | 0.44 | to 0.976 | **0.75** |
| Leak: 10% flipped | to 0.992 | 0.39 | to 0.951 | **0.63** |
| Leak: 20% flipped | to 0.988 | 0.24 | to 0.899 | 0.39 |
| Leak: set for 80% of the positives | to 0.988 | 0.24 | to 0.957 | **0.66** |
| Leak: set for 50% of the positives | to 0.986 | 0.16 | to 0.902 | 0.40 |

| Measure | Outcome |
| --- | --- |
| A highest AUC | Frappe's honest 0.986 exceeds five of MovieLens's six leaks. So a first model is not checked |
| The absolute gain | Adding `item` gains 0.124, and Frappe's exact leak 0.019 |
| The share of the distance to 1 | The first guess. Ten times Frappe's rows remove 75% of it, and MovieLens's leak with 10% flipped 73% |
| **That share with a margin of half the distance, from 0.01 to 0.03** | A bound of 0.6 passes all ten honest changes, and refuses the five bold leaks |

The margin and the bound were chosen on these two data sets. The other seven leaks gain about as much as an honest change, so no
bound on the gain refuses them.

`tests/nightly/test_gate.py::test_leaked_label_is_refused` is an expected failure for a first model and for a partial leak.
