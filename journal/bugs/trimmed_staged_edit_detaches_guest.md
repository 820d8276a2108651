# A guest's staged and then shortened edit is not shared
- Status: fixed
- Scripts: `trimmed_staged_edit_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest staged two new lines in a teammate's new file, deleted one, and left its branch. No release has this bug.
- Cause: [An earlier fix](staged_edit_of_new_file_detaches_guest.md) skipped an index entry only if it equalled the file.
- Fix: It is skipped if its object is newer than the last scan.
- Test: the scenario `trimmed_staged_edit_detaches_guest`
- Scenario: keep
