# A watcher of an earlier release uploads private files after the upgrade
- Status: fixed
- Scripts: `old_watcher_uploads_after_upgrade`
- Finder: a model that reviewed the migration to capture format 3; no release had the bug
- Symptom: A hook of the new release migrates the capture database while an older watcher runs. That watcher then records the untracked files that predate the thread.
- Cause: A process checks the format only when it opens the database. The migration removed the old list of private paths, and left the file index readable.
- Fix: The migration converts every directory record in the same transaction, so the older watcher's scans fail.
- Test: the scenario of the same name
- Scenario: keep
