# An agent's `Edit` call that resolves conflict markers is held, so the branch keeps the mixed line
- Status: open
- Kind: other
- Known issue: An agent's `Edit` call that resolves conflict markers is held, so the branch keeps the mixed line
- Scripts: `edit_of_conflict_markers_is_held`
- Finder: a model that tested checkouts
- Trigger: `cdg merge fork --markers`. The agent replaces the block, markers included, by one `Edit` call.
- Symptom: The resolution is held ("deletes content that came from another directory"), and its cause is `inferred`. The branch keeps `compute(111222)` and the conflict until someone runs `cdg resolve`. Keeping either side gives the same result.
- Expected: The branch gets `compute(333)` with an `exact` cause, and the conflict ends, as without `--markers`.
- Cause: crates/cdg-worktree/src/attribution/proofs.rs:66 looks for `old_string` in the recorded text, from which capture/scanning.rs:434 has removed the markers. Read only.
- Elsewhere: probably `apply_patch`; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
