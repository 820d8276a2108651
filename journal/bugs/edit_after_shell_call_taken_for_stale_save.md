# An edit after a shell call is taken for a stale save
- Status: open
- Scripts: `edit_after_shell_call_taken_for_stale_save`
- Finder: a model that checked the fixes of checkouts
- Symptom: A revised line was doubled, and deleted lines returned. This is a regression from 0.3.
- Cause: A change during a shell call keeps the file's older bases.
- Fix: none yet. Dropping them lets a stale save delete a teammate's change, which is worse.
- Test: the scenario of the same name, an expected failure
