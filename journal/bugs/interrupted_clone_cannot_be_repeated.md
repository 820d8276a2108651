# An interrupted clone or init cannot be repeated
- Status: fixed
- Scripts: `interrupted_clone_cannot_be_repeated`, `repeated_init_changes_thread_name`
- Finder: a model that tested checkouts and disk faults
- Symptom: The repeated clone said that the directory was already in use, and the repeated init took another thread name.
- Cause: Neither could tell its own leftover from finished work.
- Fix: A marker file lasts until the clone has succeeded, and lets it continue. `init` reuses an empty, unclaimed thread that no directory is on.
- Test: the scenarios of the same names, which kill the command
- Scenario: keep
