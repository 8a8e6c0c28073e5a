# A damaged registry copy was neither reported nor repaired

**Found by:** a model that tested the nightly chain independently.

**Symptom:** Four commands passed with one corrupt bit under `models/`. Once the run had expired, the served
model was gone.

**Cause:** `copy_model` returned if the copy's spec existed, `read_model` fell back to the run silently, and
`verify` read only the run.

**Fix:** `copy_model` checks each object of the copy, and writes what is missing or corrupt. Each fallback,
`resume`, `promote` and `rollback` call it. A corrupt slice is overwritten: its manifest fixes the payloads,
so a late write changes nothing, and the function's role may not delete there. A worker repairs only the slice
that it read. `verify` reads the copy, also of a deleted run.

**Test:** `tests/service/runs/test_redundant_copies.py`, and `test_run_repairs_a_damaged_copy_while_it_exists`
