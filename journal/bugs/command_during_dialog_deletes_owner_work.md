# A change during a permission dialog deletes the owner's work
- Status: fixed
- Scripts: `command_during_dialog_deletes_owner_work`
- Finder: a model that checked the fixes of hooks
- Symptom: While a call that edits a file awaits permission, a guest runs `git restore`, or saves an outdated buffer with the proposed edit. The owner loses an uncommitted edit.
- Cause: From reading the code: no hook says when a call starts to run, so its input explains the change.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/command_during_dialog_deletes_owner_work.py`
