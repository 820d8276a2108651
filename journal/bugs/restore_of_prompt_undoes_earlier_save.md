# Undoing a prompt also undoes an earlier stale save
- Status: fixed
- Scripts: `restore_of_prompt_undoes_earlier_save`
- Finder: a model that tested clients and connectors
- Symptom: A person's edit from before the prompt was reverted.
- Cause: The prompt did not descend from edits on a file's own base.
- Fix: A prompt first merges those bases into the directory's (`complete_base`).
- Test: `unrelated_files::undoing_a_prompt_keeps_an_earlier_stale_save`
