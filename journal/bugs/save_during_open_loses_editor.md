# A save during the opening of a buffer is not linked to the editor
- Status: open
- Kind: wrong answers
- Known issue: If `cdg lsp` handles the opening of a file only while the editor is saving it by a rename, that save is recorded without its keystrokes, with an unknown cause
- Scripts: `save_during_open_loses_editor`
- Finder: a model that investigated an intermittent failure
- Symptom: The typed text is recorded as changed on disk. `editors::neovim_types_and_hovers` once failed with this symptom under load.
- Cause: `EditorBuffer::open` takes a file that the editor has renamed to its backup for a new one.
- Fix: none attempted. That test now saves in place, so that the file always exists.
- Test: the scenario of the same name, an expected failure
