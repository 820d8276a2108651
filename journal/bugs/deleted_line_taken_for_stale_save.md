# Deleting a teammate's line together with another edit counts as a stale save
- Status: open
- Kind: wrong answers
- Known issue: A save that deletes a teammate's new line and has another edit gets that line back, with a warning, if it is the first save since the line arrived, or also undoes the edits since
- Advice: Use `cdg lsp`, or delete the line again
- Scripts: `deleted_line_taken_for_stale_save`
- Finder: a model that fixed stale saves
- Symptom: A save that deletes a teammate's new line and has another edit gets that line back, with a warning, if it is the first save since the line arrived, or also undoes the edits since.
- Cause: The save lacks the line and has an edit of its own, which is the evidence for a stale save.
- Fix: None is possible from the disk alone. The scenario with `undo` writes the same bytes as `stale_save_after_local_edit_deletes_remote_change no_lsp`, which needs the opposite answer. Keeping the line loses nothing.
- Test: the scenario of the same name, an expected failure
