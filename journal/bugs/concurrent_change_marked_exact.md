# A person's change on another line is linked to an `Edit` call as `exact`
- Status: open
- Scripts: `concurrent_change_marked_exact`
- Finder: a model that tested the links from edits to prompts
- Symptom: A person's change on another line, saved during an `Edit` call, is linked to that call as `exact`.
- Cause: Stated lines match as substrings anywhere in the file, and the position of `old_string` is not checked for insertions. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/concurrent_change_marked_exact.py`, an expected failure
