# A guest's `git restore -p` and an edit deleted the owner's hunk
- Status: fixed
- Scripts: `guest_partial_restore_and_edit_delete_owner_work`
- Finder: a model that tested the clients
- Symptom: The guest discarded one of the owner's two hunks, and appended a line before a scan.
- Cause: Without a known command, a save with an edit of its own never counted as a discard.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/guest_partial_restore_and_edit_delete_owner_work.py`
