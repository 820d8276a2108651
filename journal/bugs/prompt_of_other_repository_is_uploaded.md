# A Codex conversation of another repository is uploaded
- Status: fixed
- Scripts: `prompt_of_other_repository_is_uploaded`
- Finder: a model that tested real agents
- Symptom: A call whose `workdir` was an enabled repository copied its conversation there, which then stayed open for two hours.
- Cause: Codex puts the `workdir` in the payload's `cwd`, and any call there started a conversation.
- Fix: The hook's own directory is that of the conversation. A call starts one only if that directory is in the same repository or around it, and then does not count as an open turn.
- Test: the scenario `prompt_of_other_repository_is_uploaded`
