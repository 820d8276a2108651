# `cdg enable` turns a rename into a removal
- Status: fixed
- Scripts: `enable_turns_rename_into_removal`, `enable_turns_saved_rename_into_removal`
- Finder: a model that checked the fixes of checkouts
- Symptom: A recorded file that had moved while recording was disabled was removed in other checkouts. No release has this bug.
- Cause: [An earlier fix](enable_uploads_files_of_disabled_period.md) excluded every unrecorded untracked file.
- Fix: It spares a file whose content makes it a move of a recorded one. Deciding by creation and change times missed a move with a later save, and uploaded files that were moved in. Cost: a new file that no scan saw before `cdg disable` needs `git add` or `cdg add`.
- Test: the scenarios of both names
- Scenario: keep
