# An interrupted claim left a copy of the thread that no redaction reached
- Status: fixed
- Scripts: `interrupted_name_check_keeps_secret`
- Finder: a model that checked an unreleased fix
- Symptom: After Ctrl-C during the first sync after a restore, a redacted secret stayed in the repository.
- Cause: Only the exit of the claim removed its temporary store.
- Fix: A claim holds a shared lock, and each open of the store removes the temporary stores that nobody holds.
- Test: the scenario `interrupted_name_check_keeps_secret`
- Scenario: keep
