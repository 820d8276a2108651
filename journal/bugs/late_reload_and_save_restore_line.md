# A late reload that is saved directly is recorded as typing
- Status: open
- Kind: wrong answers
- Known issue: If `cdg lsp` learns of a reload only after a further remote change, a save with no typing inserts the teammate's outdated line again
- Advice: Delete that line
- Scripts: `late_reload_and_save_restore_line`
- Finder: a model that checked the fixes
- Symptom: If `cdg lsp` learns of a reload only after a further remote change, a save with no typing inserts the teammate's outdated line again.
- Cause: `record_save` takes the last change for typing.
- Fix: None is possible from the notifications: [a user who types that line and saves](typing_taken_for_late_reload.md) sends the same ones, and the opposite answer loses that edit.
- Test: the scenario of the same name, an expected failure
