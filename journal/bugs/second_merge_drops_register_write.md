# A second merge drops a change of a mode, a path or binary content
- Status: fixed
- Scripts: `second_merge_drops_register_write`
- Finder: a model that tested clients
- Symptom: If a worktree changed again what the owner had committed during the thread, its second merge kept the old mode, or reported a false conflict.
- Cause: The owner's write stayed concurrent with the worktree's, although git had given the worktree the same value.
- Fix: Such a file gets the three-way merge by path.
- Test: the scenario `second_merge_drops_register_write`
