# A save during the opening of a buffer is not linked to the editor
- Status: fixed
- Scripts: `save_during_open_loses_editor`
- Finder: a model that investigated an intermittent failure
- Symptom: The typed text is recorded as changed on disk. `editors::neovim_types_and_hovers` once failed with this symptom under load.
- Cause: `EditorBuffer::open` takes a file that the editor has renamed to its backup for a new one.
- Fix: The buffer's saved text is always that of `didOpen`. The recorder, which knows whether the thread has the file, decides whether the save creates it. `willSaveWaitUntil` also makes an editor wait until its changes are handled.
- Test: the scenario of the same name, and `editors::neovim_types_and_hovers`, which saves by a rename again
