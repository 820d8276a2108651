# A new file at a deleted untracked file's path has no prompt
- Status: open
- Scripts: `reused_untracked_path_loses_prompt`
- Finder: a model that checked the fixes of checkouts
- Symptom: An agent's `Write` there had the author `untracked`. This is a regression from 0.3.
- Cause: The path is still listed as older than the thread.
- Fix: none yet.
- Test: the scenario `reused_untracked_path_loses_prompt`, an expected failure
