# A reload that the editor reports late is recorded as typing
- Status: fixed
- Scripts: `late_reload_recorded_as_typing`
- Finder: a model that tested clients
- Symptom: If `cdg lsp` learns of a reload only after a further remote change, the next save inserts the teammate's outdated line again, as the user's typing.
- Cause: `finish_changes` in `editor/buffer.rs` recognizes a reload only by the present content of the disk.
- Fix: An editor proves only the changes that it makes while the disk has the buffer's saved text. The outdated line is therefore an observed change, which is held.
- Test: the scenario of the same name
