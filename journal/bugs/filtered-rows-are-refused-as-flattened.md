# Rows that the filter drops were refused as flattened

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Training with `device['os']` was refused for legacy rows with only the flat column `device.os`, although
the filter dropped them.

**Cause:** The check ran while the columns were selected, before the filter.

**Fix:** `TableConverter.check_flattened_rows` decides for all formats. It refuses a row that the filter and the time
ranges keep, and one for which a filter that reads the object has no definite result. Checking only the kept rows was
rejected, because a filter on the object would silently drop every flattened row.

**Test:** `test_flattened_row_is_accepted_if_the_filter_drops_it_with_any_object` in
`tests/data/arrow/test_flattened_members.py`.

**Cost:** The expressions of a batch with flattened rows are evaluated once more for each flat column, and such JSON
records are parsed again.

**Still open:** A flat copy with a fill value such as `unknown` beside a null object is refused. No fix was found that
keeps the check: logs that migrate from the flat column through both forms have the same shape, and their flat value
is the member. Accepting it would train those rows as null. An expression that reads both forms decides, such as
`if(device IS NULL, NULL, "device.os")`.

The two inputs can be equal byte for byte. A row with a null `device` and the flat value `unknown` needs null if the writer fills its copy, and
`unknown` if it is a legacy row of a device that reported that word.

Three further rules were considered for the fill value, and none was implemented:

| Rule | Objection |
| --- | --- |
| Accept a batch whose flat column also has values beside objects | A batch with only null objects is refused, so the outcome depends on the division into tasks. A single row cannot be scored |
| Accept a list of words such as `unknown` | It misses `0` and `-1`, and guesses a meaning |
| Accept one distinct value in all training rows, and record it for scoring | It needs a further profile member, a refusal after training for a second value, and still refuses with earlier exports |

`test_flat_copy_may_have_a_fill_value_beside_a_null_object` is expected to fail.
