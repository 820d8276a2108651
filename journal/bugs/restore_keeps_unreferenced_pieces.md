# A restore keeps pieces that no entry names
- Status: open
- Scripts: `restore_keeps_unreferenced_pieces`
- Finder: a model that tested the operator's tools
- Symptom: If the host joined log entries during a backup, a redaction on the restored cluster leaves the secret in unreferenced pieces.
- Cause: `install_items` probably keeps a finished item without checking that an entry names it.
- Fix: none yet.
- Test: `tests/scenarios/operations/restore_keeps_unreferenced_pieces.py`, an expected failure
