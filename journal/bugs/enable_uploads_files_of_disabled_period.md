# `cdg enable` uploads files that appeared while recording was disabled
- Status: fixed
- Scripts: `enable_uploads_files_of_disabled_period`, `enable_uploads_moved_files`
- Finder: a model that tested the clients and checkouts
- Symptom: The first prompt recorded such an untracked file in the old thread and in the new one.
- Cause: The old thread scanned the directory before the new one listed its older files.
- Fix: Resuming hooks first lists the unrecorded untracked files as older than the thread.
- Test: the scenarios of both names
- Scenario: keep
