# Fixed strides aliased with periodic rows

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** With 20 ranked rows per request, the bins of a score came from the first rank alone. The AUC was 0.813
instead of 0.861, and is now 0.859 (measured).

**Cause:** `choose_bins` took every n-th row of its sample, and n was a multiple of the period.

**Fix:** The bins use all inspected rows, so that sample is deleted. The other samples of single rows draw from
`data/row_sampling.py`:

| Sample | Before |
| --- | --- |
| The skew for the planner | Every n-th row |
| The notes about rows to predict | Every 2ⁿ-th row |
| The search for the rows of a selective filter | Every 31ⁿ-th row |
| The probes of a chain's daily levels | Evenly spaced rows |
| The gate's rows for a large working set | Every second row |
| Profiles and overlap | One row of each stratum. Strata of alternately one and two rows favor one position in three |

The ranges within one file and the blocks of the test for sorted rows were evenly spaced too, and now have varying
offsets. The tuning sample and the rows that tasks set aside were already pseudorandom. A first version of the filter's
search kept each row with a probability, which made its row count noisy (403 for 310), so it keeps one row of each
stratum.

**Limit:** The files whose format is described, the files whose heads estimate an event rate, and the elements of a list
of over 64 values in a note are still evenly spaced.

**Test:** `tests/data/test_row_sampling.py`, and `test_bins_of_ranked_slates_do_not_depend_on_the_order`.

**A regression of the fix:** On MovieLens-1M, whose rows are sorted by the label and grouped by user, the new blocks missed the users, and
the loss of `fm` rose from 0.515 to 0.562. Only 34 of the 128 blocks were negative and so counted, and one pair from the same user decided the test.
The 128 blocks are now drawn from the negative ones, and 12 of 12 draws find the users. The input still lies near `MIN_SORT_KEY_KAPPA`.
