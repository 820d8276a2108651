# `cdg restore` deleted an edit that git had hidden
- Status: fixed
- Scripts: `restore_deletes_formerly_hidden_edit`
- Finder: a model that tested the clients
- Symptom: An agent cleared `skip-worktree` on a file with a person's older edit. Undoing its prompt deleted that edit.
- Cause: The edit first appeared during the agent's call, which became its cause.
- Fix: Scans note the hidden files that have changed. When one becomes visible, its change gets the author `untracked`, and a restore to an earlier version stops at that text. Cost: so does an agent's change of a file while it is hidden. An earlier version also kept earlier edits; the hidden change is now merged into the source, unless they conflict (`restore_keeps_edit_made_before_hiding`).
- Test: the scenario of the same name
