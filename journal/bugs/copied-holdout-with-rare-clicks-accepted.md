# A copied holdout was accepted if clicks were rare

**Found by:** a model that tested the known limits independently.

**Symptom:** A copy of 40,000 of 12 million training rows with 0.1% random clicks gave an AUC of 0.990.

**Cause:** Equal labels are evidence only among enough clicks, and the compared sample had about two.

**Fix:** Both inputs keep a second sample of only their positive rows. If the first sample has too few clicks,
the holdout is refused if its clicks match training clicks at least half as often as its rows match training
rows. The samples take up to 30 MB for each input.

**Test:**
`tests/service/test_holdout_leaks.py::test_rare_clicks_tell_copies_from_daily_rows_of_the_same_users`.
