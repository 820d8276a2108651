# `cdg enable` forgets an absent private file
- Status: fixed
- Scripts: `enable_forgets_absent_private_file`
- Finder: a model that checked the fixes of checkouts
- Symptom: An older untracked file that was elsewhere during `cdg enable` was uploaded when it returned. No release has this bug.
- Cause: [An earlier fix](enable_uploads_files_of_disabled_period.md) replaced the list of older files.
- Fix: It extends the list.
- Test: the scenario `enable_forgets_absent_private_file`
- Scenario: keep
