# A denied call makes an absent private file recordable
- Status: fixed
- Scripts: `denied_call_admits_absent_file`
- Finder: a model that checked the fixes of checkouts
- Symptom: An older untracked file was uploaded when it returned, if a call had named its path meanwhile and was denied. No release has this bug.
- Cause: [An earlier fix](reused_untracked_path_loses_prompt.md) admitted the path in the opening hook.
- Fix: The opening hook only notes that the file is absent. The closing hook of the same call admits the path.
- Test: the scenario `denied_call_admits_absent_file`
- Scenario: keep
