# A shell call admits an older untracked file
- Status: fixed
- Scripts: `shell_call_admits_older_untracked_file`
- Finder: a model that tested the clients and checkouts
- Symptom: A formatter that an agent ran touched an untracked file that predates the thread, and the file was uploaded.
- Cause: The paths that Claude Code reports after a shell call counted as named by an edit call.
- Fix: Of a shell call, only the paths of a patch in its input count.
- Test: the scenario `shell_call_admits_older_untracked_file`
- Scenario: keep
