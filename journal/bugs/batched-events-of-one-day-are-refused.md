# One day of events with the times of a few imports is refused

**Found by:** a model that compared random joins with 785eb06d.

**Symptom:** A complete day whose events had the times of 6-hourly imports was refused for the interval between two imports.

**Cause:** The events of the import at the interval's end were subtracted from its expected count, but also raised the rate of the other
rows, from which that count comes. With few imports, one of them has most events.

**Fix:** Events that may belong into the interval count toward neither.

**Test:** `test_one_day_of_events_with_the_times_of_a_few_imports_is_accepted` in `tests/preparation/join/test_lost_events.py`
