# A shell call that selects a fork by its directory parameter is blamed on the person
- Status: fixed
- Kind: wrong answers
- Scripts: `shell_directory_parameter_loses_prompt`
- Finder: a model that tested blame
- Trigger: OpenCode runs `sed -i s/7/900/ tax.py` with `workdir` set to a fork, or Gemini CLI does with `dir_path`.
- Symptom: It names the user, and "Changed on disk ... by no recorded tool call". Confirmed with OpenCode 1.19.6 and Gemini CLI 0.72.0.
- Expected: Blame in the fork names the agent and the prompt, as it does with `cd FORK && ...`.
- Cause: The adapters ignored `workdir` and `dir_path`, so the fork got no proxy of the call.
- Fix: That of [the upload with the same cause](shell_directory_parameter_uploads_secret.md).
- Test: the scenario
