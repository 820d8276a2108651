# An editor's reload is recorded as typing
- Status: open
- Scripts: `reload_recorded_as_typing`
- Finder: a model that tested the clients and checkouts
- Symptom: With `cdg lsp`, a reload that overlaps an agent's next edit gives the agent's lines to the person, as `exact`.
- Cause: A reload is recognized only if the buffer equals the disk at that moment, and its evidence is used without a save. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/reload_recorded_as_typing.py`, an expected failure
