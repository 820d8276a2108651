# In a later thread, a prompt cannot be reverted if its agent and its subagent edited the same file
- Status: open
- Kind: wrong answers
- Known issue: In a later thread, a prompt cannot be reverted if its agent and its subagent edited the same file
- Scripts: `revert_conflicts_with_own_subagent`
- Finder: a model that tested checkouts
- Trigger: The agent edits line 3. Its subagent edits line 20 in a git worktree. `cdg merge`, commit, start the next thread, and revert the prompt.
- Symptom: "app.py:3: a later edit has changed, moved or rewritten this text", exit status 1. No later edit exists.
- Expected: Both edits are undone, as in the prompt's own thread.
- Cause: crates/cdg-worktree/src/revert/mod.rs:158 keeps one last text for each file, that of the last edit. `read_last_state` (revert/later_writes.rs:234) reads it at a single write, not at the merge, so it lacks the concurrent edit. Read only.
- Elsewhere: probably any two concurrent edits of one file; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
