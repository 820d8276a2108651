# A nested `cdg run` loses the prompt
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: Blame showed `Changed on disk`, with two candidates that have the same parent.
- Cause: Both calls were candidates, and nothing preferred the inner one.
- Fix: The inner command is the cause.
- Test: the scenario `nested_run_loses_prompt`
