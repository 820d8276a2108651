# A review lists a prompt from before its base
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: A person indented one line and moved another in a plain clone. Both hunks had the prompts of the base commit, and `has_unrecorded_text` was false.
- Cause: The review lists a line's last deletion, even if the base already has it.
- Fix: A deletion counts only if the base lacks its result.
- Test: the scenario `review_lists_prompt_before_base`
