# A removal conflicts with an equal `chmod` that is already merged
- Status: open
- Kind: wrong answers
- Known issue: If you and a fork make one `chmod` and you merge the fork, its later removal of that file is a conflict
- Advice: Remove the file
- Scripts: `removal_after_equal_chmod_conflicts`
- Finder: a model that checked the fixes of merges
- Symptom: The owner and a fork both ran `chmod +x`, and the owner merged the fork. The fork's later removal of that file was an `edit_remove` conflict.
- Cause: From reading: the owner's mode is concurrent with the removal, and nothing selects the file for a merge by path, which would compare it with the base.
- Fix: Not attempted.
- Test: the scenario, an expected failure
- Scenario: keep
