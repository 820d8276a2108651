# A new file with the header of a removed ignored one is not recorded
- Status: fixed
- Scripts: `new_file_with_license_header_not_recorded`
- Finder: a model that checked the fixes of checkouts
- Symptom: A long source file counted as a move of a short generated file. No release has this bug.
- Cause: [An earlier fix](move_then_save_uploads_untracked_file.md) tested only that the new file contains the old text.
- Fix: The new file may have at most three times as many trigrams.
- Test: the scenario `new_file_with_license_header_not_recorded`
- Scenario: keep
