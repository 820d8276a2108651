# A merge pairs a removed file with an unrelated one at its former path
- Status: fixed
- Scripts: `merge_pairs_unrelated_picked_file`
- Finder: a model that checked the fixes of merges
- Symptom: A worktree renamed a file twice, removed it, and cherry-picked an unrelated file at its second path. The merge listed an `edit_remove` conflict for the new file.
- Cause: The fix for `merge_after_second_rename_and_restore` paired the files by that path alone.
- Fix: For a path before the last one, a version of each file must also share half of the shorter one's lines. The first and the last 8 versions are compared. Comparing only one version of each omitted a file that was rewritten before or after the restore, as the `rewritten` variant of that scenario shows.
- Test: `tests/scenarios/worktree/merge_pairs_unrelated_picked_file.py`
