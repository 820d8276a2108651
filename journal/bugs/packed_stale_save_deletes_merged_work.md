# A stale save whose object is packed or unstaged deletes merged work
- Status: fixed
- Scripts: `packed_stale_save_deletes_merged_work`
- Finder: a model that checked the fixes of checkouts
- Symptom: A stale save by a rename, followed by a commit and `git gc`, or by `git add` and `git reset`, deleted a merged line.
- Cause: Without a newer loose object in the index, the first git command after the scan may itself have written the file.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/packed_stale_save_deletes_merged_work.py`, and `crates/cdg/tests/worktree/stale_saves.rs`
