# A reused name of a git branch hid a switch
- Status: fixed
- Scripts: `reused_branch_name_hides_switch`
- Finder: a model that checked the fixes of checkouts
- Symptom: `main` was once named `tmp`. A checkout that left a new `tmp` for `main`, and deleted it, did not return to its branch. No release has this bug.
- Cause: [An earlier fix](branch_rename_leaves_branch.md) took every change from a former name for a rename.
- Fix: It is a switch if the reflog has a checkout since the last scan.
- Test: the scenario of the same name
- Scenario: keep
