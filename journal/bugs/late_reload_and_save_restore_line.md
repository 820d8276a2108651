# A late reload that is saved directly is recorded as typing
- Status: fixed
- Scripts: `late_reload_and_save_restore_line`
- Finder: a model that checked the fixes
- Symptom: If `cdg lsp` learns of a reload only after a further remote change, a save with no typing inserts the teammate's outdated line again.
- Cause: `record_save` takes the last change for typing.
- Fix: [A user who types that line and saves](typing_taken_for_late_reload.md) sends the same notifications. Neither change was made while the disk had the buffer's saved text, so neither is proven, and both are held.
- Test: the scenario of the same name, which runs both twins
