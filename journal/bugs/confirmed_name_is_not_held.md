# A name counted as confirmed although nothing was uploaded under it
- Status: fixed
- Scripts: `confirmed_name_is_not_held`
- Finder: a model that checked an unreleased fix
- Symptom: After a restore, a reader's sync or a dry run ended the check of the name, and a thread that took it later was merged.
- Cause: An empty download confirmed the name for good.
- Fix: It admits only the sync that follows. The first acknowledgement confirms the name, and a download before that repeats the check.
- Test: the scenario `confirmed_name_is_not_held`
- Scenario: keep
