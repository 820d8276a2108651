# A conversation of a disabled repository is uploaded
- Status: fixed
- Scripts: `conversation_of_disabled_repository_is_uploaded`, `conversation_of_nested_disabled_repository_is_uploaded`
- Finder: a model that checked fixes
- Symptom: Its prompt was uploaded after a call in an enabled repository inside or around the disabled one, or after Claude Code's `cd` to one.
- Cause: The fix for `prompt_of_other_repository_is_uploaded` admitted every directory around the repository, and covered only Codex.
- Fix: No event starts a conversation whose own directory is in a disabled repository.
- Test: the scenario `prompt_of_other_repository_is_uploaded`, with `disabled`
