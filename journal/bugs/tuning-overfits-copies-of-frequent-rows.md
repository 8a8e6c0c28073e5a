# Tuning overfitted on copies of rows whose features are frequent

**Found by:** a model that reproduced the known issues.

**Symptom:** One file has 5,000 rows with 1,000 combinations of features. With defaults, 1, 2, 4 and 16 copies
of it gave a normalized entropy of 0.94, 0.94, 1.17 and 1.44 on new rows, without an error (measured).

**Cause:** Equal features also occur with different labels, so `identify_copies` found no copies. The trials
then rewarded memorizing, and chose 3 crosses and 8 epochs for 16 copies.

**Fix:** `data/holdout/copies.py` finds two patterns that independent rows do not have: a recurring sequence with 24
unexpected labels, and a divisor of the counts of most distinct rows. Two designs without a detection were built
too, and lose on ordinary logs. Normalized entropy on new generated rows, measured once each:

| Logs | Untuned | Before | Blocks by a hash of the features | Only new combinations are scored | Chosen |
| --- | --- | --- | --- | --- | --- |
| Independent, 1 field | 0.937 | 0.917 | **0.960** | **0.937** | 0.917 |
| Independent, 2 fields with a cross | 0.937 | 0.880 | **0.972** | **0.937** | 0.880 |
| Independent, 3 fields with a cross | 0.923 | 0.879 | 0.879 | **0.923** | 0.879 |
| 16 copies of a file | 1.010 | **1.497** | 0.975 | 1.010 | 0.991 |
| 16 shuffled copies | 1.013 | **1.519** | 0.976 | 1.013 | 0.976 |
| 8 copies of a third of the rows | 1.043 | **1.517** | 0.985 | 1.043 | 0.985 |
| 8 cumulative exports | 0.993 | **1.046** | 0.978 | 0.993 | 0.974 |
| 4 copies, with a real cross | 0.927 | **1.001** | 0.901 | 0.927 | 0.901 |
| 16 copies of 300,000 rows, sampled | 0.959 | **1.343** | | | 0.959 |
| 1 to 8 copies of each row, shuffled | 0.996 | **1.569** | 0.971 | 0.996 | **1.569** |

The models of Criteo, Frappe, MovieLens-1M and iPinYou keep their digests. The search takes about 0.3 s for each
million rows that inspection has read (measured).

**Status:** fixed by `data.row_id`. Without that key, `data/inspection/row_ids.py` refuses the job and names the key if a
column that the job does not read determines the features and the label, and over a tenth of the rows repeat its value.
The limit follows from the damage on 25,000 distinct rows with geometric numbers of copies (3 seeds, measured):

| Share of copies | 0 | 5% | 10% | 20% | 33% | 50% |
| --- | --- | --- | --- | --- | --- | --- |
| Tuned gain on new rows | 0.063 | 0.062 | 0.062 | 0.062 | 0.052 | -0.045 |
| AUC that `holdout_fraction` reports | 0.774 | 0.790 | 0.788 | 0.805 | 0.832 | 0.857 |

A sample of a large input contains few scattered copies, so their pairs are extrapolated. It needs enough pairs to expect 32
label conflicts, which ends at about 30M rows with 4.5 copies each and a click rate of 5% (projected).

Without such a column, no fix exists for shuffled copies whose number varies, whose input is above 64 MiB, or that differ in a random
field. A third attempt would have rejected settings that lose on held-out combinations. It cannot separate these
two inputs with the same 2,744 combinations (summed log loss gain over a constant on a tenth of the rows):

| Logs | Gain on later rows | On new combinations | Tuned | Tuned on blocks by hash |
| --- | --- | --- | --- | --- |
| Independent, and each combination has an effect of its own | 375 | -164 | 0.894 | 0.969 |
| 8 shuffled copies of a third of the rows | 325 | -169 | 1.275 | 0.978 |

No rule can be right for every number of copies. 22,500 draws from 5,000 rows are shuffled, unevenly many copies of
those. The same bytes are also independent impressions of 5,000 returning visitors who always act alike. The two need
opposite settings, and the reported metrics are about right for the visitors (normalized entropy, 3 seeds, measured):

| | Reported with `holdout_fraction` | On the visitors | On new rows |
| --- | --- | --- | --- |
| Tuned | 0.69 to 0.74 | 0.72 to 0.76 | 1.30 to 1.33 |
| Untuned | 0.89 to 0.92 | 0.90 to 0.92 | 0.96 to 0.97 |

Training also takes each copy as a row, so 160 copies act as 160 epochs, and give 1.08 with or without tuning.

**Test:** `tests/data/inspection/test_row_ids.py`, `tests/data/holdout/test_copies.py` and
`tests/models/test_default_quality.py::test_copies_of_rows_with_frequent_features_give_a_better_model_than_a_constant`,
and the next test, which has the key.
