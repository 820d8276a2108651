# A redaction skips an overlapping entry of a restored log
- Status: open
- Scripts: `redaction_skips_restored_overlapping_entry`
- Finder: a model that tested the operator's tools
- Symptom: If the host joined log entries during a backup, a redaction on the restored cluster leaves the secret in an overlapping entry.
- Cause: `find_enclosing_entries` probably looks only behind entries that can still be joined.
- Fix: none yet.
- Test: `tests/scenarios/operations/redaction_skips_restored_overlapping_entry.py`, an expected failure
