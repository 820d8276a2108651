# A reload that the editor reports late is recorded as typing
- Status: open
- Scripts: `late_reload_recorded_as_typing`
- Finder: a model that tested clients
- Symptom: If `cdg lsp` learns of a reload only after a further remote change, the next save inserts the teammate's outdated line again, as the user's typing.
- Cause: `finish_changes` in `editor/buffer.rs` recognizes a reload only by the present content of the disk.
- Fix: none attempted.
- Test: `tests/scenarios/clients/late_reload_recorded_as_typing.py`, an expected failure
