# A staged edit with an older or packed object is not shared
- Status: fixed
- Scripts: `staged_edit_with_stored_object_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: If a person saves a teammate's new file by a rename and runs `git add` before a scan, the edit does not reach the teammate, if that content was staged once before or `git gc` follows.
- Cause: `add_discards` compared the save with git's current index, and told the edit's own entry from an older one by the time of its object. Without an entry it compared with an empty file, so a staged deletion of a line was not shared either. No release has this bug.
- Fix: It compares with the index of the last scan, which a hard link keeps. The object's time decides only without that link. Skipping every index entry that equals the file had caused [a loss](restore_and_commit_delete_owner_edit.md). [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: the scenario `staged_edit_with_stored_object_detaches_guest`, and `git_discards::a_deletion_beside_a_git_command_that_does_not_write_its_file_is_not_labelled`
- Scenario: keep
