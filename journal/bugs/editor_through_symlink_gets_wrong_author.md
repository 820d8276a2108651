# Typing through a symlink is attributed to an agent
- Status: fixed
- Scripts: `editor_through_symlink_gets_wrong_author`
- Finder: a model that tested the clients and checkouts
- Symptom: Despite `cdg lsp`, typing in `CLAUDE.md`, a symlink, went to a running shell call.
- Cause: The editor's evidence was stored for the symlink's path.
- Fix: A buffer has the path of the symlink's target.
- Test: the scenario `editor_through_symlink_gets_wrong_author`
- Scenario: keep
