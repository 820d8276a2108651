# An agent's `Edit` call that resolves conflict markers is held, so the branch keeps the mixed line
- Status: fixed
- Kind: other
- Scripts: `edit_of_conflict_markers_is_held`
- Finder: a model that tested checkouts
- Trigger: `cdg merge fork --markers`. The agent replaces the block, markers included, by one `Edit` call.
- Symptom: The resolution is held ("deletes content that came from another directory"), and its cause is `inferred`. The branch keeps `compute(111222)` and the conflict until someone runs `cdg resolve`. Keeping either side gives the same result.
- Expected: The branch gets `compute(333)` with an `exact` cause, and the conflict ends, as without `--markers`.
- Cause: The call states the text on disk, and its proof was checked against the recorded text, which has no markers.
- Fix: `attribution/markers.rs` restates such edits without the markers before they are replayed.
- Test: the scenario
