# A guest's staged edit of a teammate's new file is not shared
- Status: fixed
- Scripts: `staged_edit_of_new_file_detaches_guest`
- Finder: a model that checked fixes
- Symptom: If a guest edits a teammate's new file and runs `git add` before a scan, the edit does not reach the teammate.
- Cause: `add_discards` compared a file that no commit has with git's index, which already held the edit. The edit then seemed to restore that content. No release has this bug.
- Fix: An index entry whose object is newer than the last scan is no evidence of a partial restore.
- Test: the scenario `staged_edit_of_new_file_detaches_guest`
- Scenario: keep
