# `cdg enable` turns a rename into a removal
- Status: fixed
- Scripts: `enable_turns_rename_into_removal`
- Finder: a model that checked the fixes of checkouts
- Symptom: A recorded file that had moved while recording was disabled was removed in other checkouts. No release has this bug.
- Cause: [An earlier fix](enable_uploads_files_of_disabled_period.md) excluded every unrecorded untracked file.
- Fix: It spares a file that has not changed since `cdg disable` and, if a recorded file is missing, one that was created before.
- Test: the scenario `enable_turns_rename_into_removal`
- Scenario: keep
