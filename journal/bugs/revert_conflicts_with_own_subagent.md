# In a later thread, a prompt cannot be reverted if its agent and its subagent edited the same file
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_conflicts_with_own_subagent`
- Finder: a model that tested checkouts
- Trigger: The agent edits line 3. Its subagent edits line 20 in a git worktree. `cdg merge`, commit, start the next thread, and revert the prompt.
- Symptom: "app.py:3: a later edit has changed, moved or rewritten this text", exit status 1. No later edit exists.
- Expected: Both edits are undone, as in the prompt's own thread.
- Cause: The last text of a file was read at a single write, which lacks the concurrent ones.
- Fix: It is read at the head of its branch.
- Test: the scenario
