# A review omits the prompt that changed whitespace
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: A prompt indented a permission check into an `if` block of Python. The review printed `no new text`.
- Cause: The review traced only characters other than whitespace.
- Fix: It traces whitespace if a hunk changes nothing else.
- Test: the scenario `review_omits_whitespace_prompt`
