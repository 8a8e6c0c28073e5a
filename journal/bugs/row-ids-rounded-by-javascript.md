# Row ids that JavaScript had rounded were accepted

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** 84% of the positive rows trained as negatives.

**Cause:** The rows were tested only for values of a double, and its shortest notation is none.

**Fix:** The rows are also tested for odd ids, which no notation of a large double gives.

**Test:** `tests/preparation/join/test_lost_events.py::test_row_ids_in_the_shortest_notation_of_a_double_are_refused`
