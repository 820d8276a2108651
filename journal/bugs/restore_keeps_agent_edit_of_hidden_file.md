# An agent's edit of a formerly hidden file loses its prompt
- Status: fixed
- Scripts: `restore_keeps_agent_edit_of_hidden_file`
- Finder: a model that checked the fixes of checkouts
- Symptom: One call cleared `skip-worktree` on a changed file and appended a line. The line has the author `untracked`, and undoing the prompt keeps it.
- Cause: Hidden text is not stored, so the first visible text is [kept as a whole](restore_deletes_formerly_hidden_edit.md).
- Fix: Each scan notes the line hashes of a hidden file. When git shows it again, only those lines get the author `untracked`, and the rest of the change is the call's. A copy of the text would have uploaded a secret that the call removes first.
- Test: the scenario of the same name, and `admission::a_restore_keeps_hidden_edits_and_undoes_the_call_that_revealed_them`
