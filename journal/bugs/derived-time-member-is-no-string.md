# A JSON member with times was no string for later expressions

**Found by:** a model that tested the types of JSON members. No release had the bug.

**Symptom:** With `viewed_at = "views[1].at"`, `substr(viewed_at, 12, 2)` was refused. `viewed_at::VARCHAR` and `concat` wrote the time without
its `T`, so a filter silently kept other rows.

**Cause:** The member became a timestamp, since only its own expression's string functions counted.

**Fix:** A member that is an expression's result stays a string if a later expression needs one. So does an operand of a concatenation.

That list of string uses did not converge: slices, lambdas and `contains` still failed, and in a warm start one invalid date turned dates
such as `2026-3-1` into strings with other hashes. So the rule was reversed. A time stays a string, as at 785eb06d, unless it is ordered or
its own expression fails on strings. The first version also visited each operand of `||` twice, so 13 columns took over 45 s.

The greatest or least of several times also stays a string if its result is read as one, and an ordered substring orders no time.

That left three regressions: an ordered derived member refused `contains`, `>= '2026-03'` and `<> ''`, and `array_to_string` saw another notation.
One type for a member cannot serve two uses, so the final fix decides for each use. A member keeps its text, and `InputType.time_strings` records that
its sampled values are times. `convert_times` replaces the operands of a comparison by sort keys if all of them are times, and sorts pairs of key and text
for `greatest` and the functions of lists. A string that is no time is its own key, unless it has another notation (see below). A function of times casts a derived string.

To find the operands, the engine binds the expression with the type JSON for those members. A type from `CREATE TYPE` was tried first, but DuckDB 2.0
reduces it to VARCHAR. Of the allowed functions, only the key of `json_object` accepted VARCHAR and not JSON in ten forms of arguments.

400 generated jobs in seven notations were compared with DuckDB (measured):

| Source | Right | Wrong | Refused |
| --- | --- | --- | --- |
| 785eb06d | 202 | 107 | 91 |
| 7b54e922, with a type for each member | 165 | 89 | 146 |
| A conversion for each use | 398 | 0 | 2 |

7b54e922 failed 64 of the jobs that 785eb06d got right. The two remaining refusals compare dates such as `2026-2-28` as text with a padded literal.

A model that tested this fix found two regressions, which are fixed: a null marker such as `""` was its own key, so filters kept its rows, and
`list_median` of pairs gave the lower middle time instead of the midpoint. The marker was then null in comparisons only, so
`seen IS NULL OR seen < time` dropped its rows. Now `IS NULL` and `coalesce` take it for null too, and count as comparisons for a chain of an earlier release.

The same model found that an epoch number in such a member was compared as text, which 7b54e922 had refused. In all releases, so was an operand
such as `'20260302'` or a column of epoch numbers. Both now fail in an ordering. The first version also checked equality, and ignored other notations in the sample.
One date among postal codes or versions then refused `= '94107'`, and `<> '01/01/1900'` failed too, so both parts were undone.
The failure stops the job or the request. Unlike an invalid time of a top-level column, it does not count as a malformed row.

Three wrong refusals are fixed too. A derived time beside a timestamp in `coalesce`, `if` or `least` is cast if the result is read as a time.
`list_reduce` no longer counts as reading the text, and `list_position` and `list_contains` compare instants like `IN`, so both accept typed rows.
The check for two orders takes `list_grade_up` as `list_sort`, since the grade of failed casts is not null.

The last tester found that the literal in `coalesce(user['seen'], '') < time` then counted as a marker, so the rows with nulls were dropped. Such a result is now text, as at 785eb06d.

**Cost:** Each compared time is parsed at each comparison, also the loop invariants of a lambda. On 15,000 rows with 30 times each, compared with 785eb06d
(measured by a model that tested the fix): `len([v for v in views if v.ts < time])` takes 2 to 2.6 times the CPU time in training and prediction, and
`[v.sku for v in views if v.ts = list_max([w.ts for w in views])]` 7 to 10 times (60 s instead of 8 s). A derived column for the `list_max` is evaluated
once for each row, and a cast to `VARCHAR` compares the text. The first batch also binds a few queries for each operand.
An invalid time in a derived column stops the job at a function of times, as any failed cast does. A chain of an earlier release keeps comparing text
where one of its features compares anything and names the member. `nullif` and `list_distinct` compare the text, as at 785eb06d.

**Still open:** Another notation is compared as text in a test of equality, against a computed string such as `left(item['at'], 10)`, and if
a sampled word, epoch number or date such as `03/01/2026` keeps the member from counting as times. A sampled epoch number looks like an id in a
member of mixed attributes. `test_text_of_a_member_is_not_ordered_against_another_notation` and
`test_sampled_epoch_number_or_equality_with_another_notation_is_refused` are expected to fail.

Casting the elements of every `list_median` refused `left(list_median(...), 10)`. So a median that is no direct operand of a comparison or function
of times, as in a derived column, is the lower middle string, and `test_derived_median_of_times_is_their_midpoint` is expected to fail.

**Test:** `tests/data/expressions/test_member_times.py` has the generator, with ten of its seeds.
