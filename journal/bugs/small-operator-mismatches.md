# Four small mismatches of the registry's commands

**Found by:** a model that tested the fixes of the registry independently.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A server that may read only the entries and `models/` could not export after an upgrade | The registry lists its markers under `backups/numbers/` | `registry export` and `registry list` do without markers that are denied, with a note. Writers still need them |
| For a deleted run, `verify` advised `resume`, which found no run | Only `resume` restored records | `verify` reports and restores the records of such a model |
| `schedules --check` passed after a rollback | An earlier run of the date that awaited approval outranked the undone one | A rollback also lowers the rank of the date's earlier runs that are not in the lineage |
| In a moved project, a date range continued from a model that had its rows | Files were compared by their absolute names | A local file with the same base name and size is compared by its digest |

**Test:** `test_reader_of_the_registry_needs_no_access_to_its_markers`,
`test_verify_restores_the_records_of_a_model_whose_run_is_deleted`,
`test_earlier_run_that_awaits_approval_does_not_hide_a_rollback` and
`test_files_in_a_moved_directory_are_known_by_their_bytes`.
