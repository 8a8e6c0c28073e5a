# A calendar version in CSV was rewritten as a date

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `predict` refused the version `2026.3.0`, and `day || ' 10:00'` turned `2026/03/01` into
`2026-03-01`.

**Cause:** Type detection accepted dots, slashes and spaces as the separators of a date.

**Fix:** Such text is a string. A comparison with an ISO date, or an ordering of dates such as `2026/3/7`,
fails with that type and is retried as a timestamp. `2026.3.7` against `'2026.3.10'` is ordered as text.

**Test:** `test_string_that_resembles_a_date_keeps_its_text` in `tests/data/expressions/test_expression_types.py`.
