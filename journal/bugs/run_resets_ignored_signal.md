# `cdg run` undoes `nohup`
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: SIGHUP ended the command, and `cdg run` exited with status 129.
- Cause: The command did not inherit the ignored signal.
- Fix: `cdg run` keeps SIGHUP ignored.
- Test: the scenario `run_resets_ignored_signal`
