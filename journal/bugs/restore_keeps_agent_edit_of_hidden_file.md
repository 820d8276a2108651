# An agent's edit of a formerly hidden file loses its prompt
- Status: open
- Kind: wrong answers
- Known issue: If one shell call clears `skip-worktree` on a changed file and edits it, that edit has no prompt, and `cdg restore` keeps it
- Advice: Clear the flag first
- Scripts: `restore_keeps_agent_edit_of_hidden_file`
- Finder: a model that checked the fixes of checkouts
- Symptom: One call cleared `skip-worktree` on a changed file and appended a line. The line has the author `untracked`, and undoing the prompt keeps it.
- Cause: Hidden text is not stored, so the first visible text is [kept as a whole](restore_deletes_formerly_hidden_edit.md).
- Fix: None yet. Undoing that fix would let the same restore delete the person's edit.
- Test: the scenario of the same name, an expected failure
