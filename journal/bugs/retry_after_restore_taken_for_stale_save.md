# A second attempt after `cdg restore` counts as a stale save
- Status: open
- Scripts: `retry_after_restore_taken_for_stale_save`
- Finder: a model that tested the clients and checkouts
- Symptom: If lines that `cdg restore` removed are written again with another edit, the next sync deletes them.
- Cause: A requested restore also notes an older base, so the save is recorded before the restore, whose deletion applies again. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/retry_after_restore_taken_for_stale_save.py`, an expected failure
