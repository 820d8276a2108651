# `cdg enable` turns a rename into a removal
- Status: fixed
- Scripts: `enable_turns_rename_into_removal`, `enable_turns_saved_rename_into_removal`, `enable_still_turns_move_into_removal`
- Finder: a model that checked the fixes of checkouts
- Symptom: A recorded file that had moved while recording was disabled was removed in other checkouts. No release has this bug.
- Cause: [An earlier fix](enable_uploads_files_of_disabled_period.md) excluded every unrecorded untracked file.
- Fix: It spares a file that has not changed since `cdg disable`, or whose content makes it a move of a recorded one. Either rule alone missed moves. Cost: a file that is moved and mostly rewritten while recording is disabled counts as removed, and its new path needs `git add` or `cdg add`.
- Test: the scenarios of those names
- Scenario: keep
