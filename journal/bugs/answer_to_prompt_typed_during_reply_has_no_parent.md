# The answer to a prompt that was typed during a reply has no parent
- Status: fixed
- Scripts: `answer_to_prompt_typed_during_reply_has_no_parent`
- Finder: a model that checked the fixes of hooks
- Symptom: Claude Code starts a new turn for such a prompt. An answer without a tool call is not linked to it.
- Cause: The prompt's hook has the old turn's ID, and only a call's link moves the prompt to the new turn.
- Fix: A turn that ends without a known prompt takes the queued prompt with which the transcript has started a turn.
- Test: the scenario of the same name
