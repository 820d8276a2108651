# A restore brings back a deleted line that git once hid
- Status: open
- Kind: wrong answers
- Known issue: `cdg restore` brings back a line that was added under `assume-unchanged` and deleted since
- Advice: Delete the line again
- Scripts: `restore_revives_deleted_hidden_edit`
- Finder: a model that checked fixes
- Symptom: `cdg restore` brings back a line that was added under `assume-unchanged` and deleted since.
- Cause: A regression of the fix for `restore_deletes_formerly_hidden_edit`. `restore_files` merges the revealed content without checking that the head still has it.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/restore_revives_deleted_hidden_edit.py`, an expected failure
