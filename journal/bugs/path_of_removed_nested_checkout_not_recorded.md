# A file at the path of a removed nested checkout is not recorded
- Status: fixed
- Scripts: `path_of_removed_nested_checkout_not_recorded`
- Finder: a model that checked the fixes of checkouts
- Symptom: New files there counted as older than the thread. No release has this bug.
- Cause: [An earlier fix](former_nested_repository_is_uploaded.md) knew the checkout only by its path.
- Fix: It knows its inode, and exempts the files of an edit call.
- Test: the scenario `path_of_removed_nested_checkout_not_recorded`
- Scenario: keep
