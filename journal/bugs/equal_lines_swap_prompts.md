# Two `Edit` calls that insert an equal first line get each other's line, as `exact`
- Status: fixed
- Scripts: `equal_lines_swap_prompts`
- Finder: a model that tested the links from edits to prompts
- Symptom: Two `Edit` calls that insert an equal first line get each other's line, as `exact`.
- Cause: The hunks came from the diff alone, although `old_string` and `new_string` state their position.
- Fix: If the edits of a call reproduce the new text, only the lines that they name are compared, unless the diff of the whole file is shorter.
- Test: the scenario `equal_lines_swap_prompts`
- Scenario: keep
