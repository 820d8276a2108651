# Concurrent changes of one line of a Latin-1 file had no conflict
- Status: fixed
- Scripts: `latin1_overlap_has_no_conflict`
- Finder: a model that checked the fixes
- Symptom: After a stale save, every checkout had both versions of the line, and listed no conflict.
- Cause: A regression of the fix for `latin1_edit_with_deletion_is_replaced`: the merged blob cleared the conflict.
- Fix: If the changes overlap or are adjacent, a record after that blob states a `binary` conflict.
- Test: the scenario of the same name, and `latin1_merge_misplaces_line`
