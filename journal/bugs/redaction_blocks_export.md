# After a committed secret is redacted, `cdg export git` cannot export its removal
- Status: open
- Scripts: `redaction_blocks_export`
- Finder: a model that tested redaction and access control
- Symptom: After a committed secret is redacted, `cdg export git` cannot export its removal.
- Cause: The merge base is read from the thread, with placeholders, and the target from git, so git seems to have changed the line. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/redaction_blocks_export.py`, an expected failure
