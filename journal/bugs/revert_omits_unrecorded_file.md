# `cdg revert` does not say that it cannot restore a file that its prompt overwrote
- Status: open
- Kind: wrong answers
- Known issue: `cdg revert` does not say that it cannot restore a file that its prompt overwrote
- Scripts: `revert_omits_unrecorded_file`
- Finder: a model that tested checkouts
- Trigger: `notes.md` is untracked at `cdg init`. One prompt edits a tracked file, and overwrites `notes.md` with `Write`. Revert it. Plain use.
- Symptom: "Reverted 1 file", status 0, no warning. `notes.md` keeps the agent's text, which blame gives to `untracked`. The same silence follows `rm` or `mv` of such a file. An `Edit` of it is undone correctly.
- Expected: The earlier text, or a warning that this call is not undone.
- Cause: `MessageEdits::read` in crates/cdg-worktree/src/revert/mod.rs sees only deltas that the prompt caused, and never compares them with the paths of its calls (read).
- Elsewhere: Any other path that a call writes and that is not recorded.
- Fix: None yet.
- Test: the scenario, an expected failure
