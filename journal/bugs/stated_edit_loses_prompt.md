# A stated edit loses its prompt
- Status: open
- Scripts: `stated_edit_loses_prompt`
- Finder: a model that tested the clients and checkouts
- Symptom: An `Edit` that deletes part of a word, and a patch that reorders lines, lose their prompt.
- Cause: `covers_change` requires the call's new text to hold what cdg's own diff inserts. No fix has confirmed this.
- Fix: Partial. Edits that reproduce the new text cause all of its changes. A patch that reorders lines still loses its prompt.
- Test: `tests/scenarios/worktree/stated_edit_loses_prompt.py`, an expected failure
