# An editor's reload is recorded as typing
- Status: fixed
- Scripts: `reload_recorded_as_typing`
- Finder: a model that tested the clients and checkouts
- Symptom: With `cdg lsp`, a reload that overlaps an agent's next edit gives the agent's lines to the person, as `exact`.
- Cause: A reload was recognized only if the buffer equalled the disk at that moment, and its evidence was then applied to an earlier scan.
- Fix: Evidence without a reported save explains only scans that follow it.
- Test: `crates/cdg/tests/worktree/editors.rs::a_reload_that_is_reported_after_the_next_write_is_not_typing`
