# A staged edit with an older or packed object is not shared
- Status: open
- Scripts: `staged_edit_with_stored_object_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: If a person saves a teammate's new file by a rename and runs `git add` before a scan, the edit does not reach the teammate, if that content was staged once before or `git gc` follows.
- Cause: `select_newly_staged_paths` takes such an object for one that predates the last scan. This is a regression.
- Fix: None. Skipping every index entry that equals the file avoided it, but caused [a loss](restore_and_commit_delete_owner_edit.md).
- Test: the scenario `staged_edit_with_stored_object_detaches_guest`, an expected failure
