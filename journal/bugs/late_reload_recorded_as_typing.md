# A reload that the editor reports late is recorded as typing
- Status: fixed
- Scripts: `late_reload_recorded_as_typing`
- Finder: a model that tested clients
- Symptom: If `cdg lsp` learns of a reload only after a further remote change, the next save inserts the teammate's outdated line again, as the user's typing.
- Cause: `finish_changes` in `editor/buffer.rs` recognizes a reload only by the present content of the disk.
- Fix: A change is also a reload if it gives the buffer a text that a checkout wrote after the buffer's saved text, and has replaced since. Earlier texts do not count, since deleting a teammate's line leads back to one. [Further conditions](typing_taken_for_late_reload.md) exclude typing. Cost: the server opens the store at the first change of a buffer that is two or more checkouts behind.
- Test: the scenario of the same name
