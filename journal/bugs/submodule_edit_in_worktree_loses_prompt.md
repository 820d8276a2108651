# An agent's edit in a submodule of its git worktree is blamed on the person
- Status: fixed
- Kind: wrong answers
- Scripts: `submodule_edit_in_worktree_loses_prompt`
- Finder: a model that tested submodules
- Symptom: The edit is recorded as "Changed on disk", and the worktree lacks the call.
- Cause: The hook stopped at the innermost repository above the path. That is the submodule, which shares no objects with the checkout, so the call went to the outer checkout.
- Fix: The hook takes the innermost repository that shares the checkout's objects.
- Test: the scenario
