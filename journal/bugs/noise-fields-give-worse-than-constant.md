# Many fields without a signal give a model worse than a constant

**Found by:** a model that fixed [the divergence of `dcn`](dcn-diverges-on-hundreds-of-fields.md).

**Symptom:** On 10,000 rows of uniform fields with 100 values, of which 20 have a signal, a run without a holdout succeeds with these
gains in log loss over a constant on independent rows. The true probabilities gain 0.05. Measured once each, unless a range is given:

| Type | Fields | Gain on 1 shard | Gain on 32 shards |
| --- | --- | --- | --- |
| `dcn` | 60 | 0.015 | |
| `dcn` | 80 | -0.007 | |
| `dcn` | 100, with 10 lists | -0.054 to -0.029 | -0.001 to 0.003 |
| `deepfm` | 1,000 | -0.005 | -0.004 |
| `fm` | 1,000 | -0.011 | -0.022 |

With Zipf values, all three types beat the constant on 1,000 fields.

**Cause:** Probably each field's parameters fit the label noise, and these errors add up over the fields. The divergence guard scores
training rows.

**Status:** fixed for `dcn`, whose rate of 2 divided by the field count gains 0.014, 0.016 and 0.012 on 60, 80 and 100 fields. Open for
`fm` and `deepfm`, for which nothing was tried.

**Test:** `test_dcn_on_100_fields_is_not_worse_than_a_constant` in `tests/models/families/pytorch/test_many_fields.py`. The test of `fm` beside it is expected to fail.
