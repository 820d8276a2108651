# A change during a permission dialog deletes the owner's work
- Status: open
- Kind: data loss
- Known issue: While a call that edits a file awaits permission, a guest's `git restore` of it, or a stale save that has the proposed edit, can delete a teammate's change, even if the call is then denied; the history keeps it
- Advice: Answer the dialog first
- Scripts: `command_during_dialog_deletes_owner_work`
- Finder: a model that checked the fixes of hooks
- Symptom: While a call that edits a file awaits permission, a guest runs `git restore`, or saves an outdated buffer with the proposed edit. The owner loses an uncommitted edit.
- Cause: From reading the code: no hook says when a call starts to run, so its input explains the change.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure with `sed` and `edit`
