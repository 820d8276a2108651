# Undoing a prompt undoes an earlier stale save
- Status: open
- Scripts: `restore_of_prompt_undoes_earlier_save`
- Finder: a model that tested the clients and checkouts
- Symptom: Undoing a prompt also undoes a person's earlier save, if that save was stale.
- Cause: The save is recorded on a path base, and the prompt does not descend from it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/restore_of_prompt_undoes_earlier_save.py`, an expected failure
