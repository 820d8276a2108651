# After an undone prompt, the next attempt's lines are deleted
- Status: fixed
- Scripts: `retry_after_restore_taken_for_stale_save`
- Finder: a model that tested clients and connectors
- Symptom: Writing the same lines again, with one more edit, left only that edit.
- Cause: The save counted as a stale edit of the version that the restore had replaced.
- Fix: That version is not kept as a possible base.
- Test: `unrelated_files::a_second_attempt_after_an_undone_prompt_is_held_like_a_stale_save`
