# The answer to a prompt that was typed during a reply has no parent
- Status: open
- Kind: wrong answers
- Known issue: If a prompt is typed during Claude Code's final reply, its answer can have no parent, as when no tool call precedes it
- Scripts: `answer_to_prompt_typed_during_reply_has_no_parent`
- Finder: a model that checked the fixes of hooks
- Symptom: Claude Code starts a new turn for such a prompt. An answer without a tool call is not linked to it.
- Cause: The prompt's hook has the old turn's ID, and only a call's link moves the prompt to the new turn.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
