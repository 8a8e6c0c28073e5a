# A dotted name ignored the derived column that replaces its struct

**Found by:** a model that tested commit 785eb06d.

**Symptom:** With `device = "coalesce(device, legacy_device)"`, the filter on `device.os` read the stored struct.

**Cause:** Only whole names were compared with `data.derived`.

**Fix:** A new job is refused, and the error gives both spellings. Giving the name the other meaning was rejected, because
stored exports and chains have the old one.

**Test:** `test_field_of_a_derived_column_is_refused_instead_of_read_from_the_stored_one` in
`tests/data/expressions/test_format_independence.py`.
