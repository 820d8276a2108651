# Two `Edit` calls that insert an equal first line get each other's line, as `exact`
- Status: open
- Scripts: `equal_lines_swap_prompts`
- Finder: a model that tested the links from edits to prompts
- Symptom: Two `Edit` calls that insert an equal first line get each other's line, as `exact`.
- Cause: The hunks come from the diff alone, although `old_string` and `new_string` state their position. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/equal_lines_swap_prompts.py`, an expected failure
