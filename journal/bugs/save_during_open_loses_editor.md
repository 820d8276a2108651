# A save during the opening of a buffer is not linked to the editor
- Status: open
- Scripts: `save_during_open_loses_editor`
- Finder: a model that investigated an intermittent failure
- Symptom: The typed text is recorded as changed on disk. `editors::neovim_types_and_hovers` once failed with this symptom under load.
- Cause: `EditorBuffer::open` takes a file that the editor has renamed to its backup for a new one.
- Fix: none attempted. That test now saves in place, so that the file always exists.
- Test: the scenario of the same name, an expected failure
