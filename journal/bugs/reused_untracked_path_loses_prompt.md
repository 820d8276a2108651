# A new file at a deleted untracked file's path has no prompt
- Status: fixed
- Scripts: `reused_untracked_path_loses_prompt`
- Finder: a model that checked the fixes of checkouts
- Symptom: An agent's `Write` there had the author `untracked`. This is a regression from 0.3.
- Cause: The path was still listed as older than the thread.
- Fix: The opening hook of a call notes an older file that it names and that is absent. If that call completes, the new file has no older text.
- Test: the scenario `reused_untracked_path_loses_prompt`
- Scenario: keep
