# `cdg revert` erases a stash that its prompt has popped, and that a hook has set aside
- Status: open
- Kind: data loss
- Summary: If a turn pops a stash, and git then sets that work aside as in a `pre-commit` hook, `cdg revert` erases it, with exit status 0
- Known issue: If a turn pops a stash, overwrites that file with `git checkout` and restores it, `cdg revert` removes the popped work. It stays in the history
- Advice: Check `git diff` after the revert, and run the command that it prints to undo it
- Scripts: `revert_erases_popped_stash`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: Breaks V4. The prompt only wrote and committed NOTES.md, and its revert also removes a person's line from app.py. It occurs with and without a8ad40d4.
- Cause: `remove_restorations` (revert/git_restorations.rs) compares only the state before git's first write of the turn, which precedes the pop. From reading.
- Fix: None yet, and none tried. Compare the state before each of git's writes. That would [keep more edits](revert_keeps_edit_after_git_command.md) that should be reverted.
- Test: the scenario, an expected failure
