# A review lists a prompt from before its base
- Status: open
- Kind: wrong answers
- Known issue: If a commit made without cdg only moves or indents a line that an earlier prompt shortened, `cdg review` lists that prompt, as `inferred`, and does not mark the hunk as unrecorded
- Advice: Compare the prompt's date with that of the base
- Finder: a model that followed the guides as a user
- Symptom: A person indented one line and moved another in a plain clone. Both hunks had the prompts of the base commit, and `has_unrecorded_text` was false.
- Cause: The review lists a line's last deletion, even if the base already has it.
- Fix: None yet.
- Test: the scenario `review_lists_prompt_before_base`, an expected failure
