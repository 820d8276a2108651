# A displaced file of an earlier thread keeps a redacted secret
- Status: open
- Scripts: `displaced_file_survives_redaction`
- Finder: a model that tested redaction and access control
- Symptom: If the next thread starts within 10 s of a sync, the retained copy of a replaced file keeps a redacted secret.
- Cause: Only a thread's own recorder collects its displaced files, and `cdg redact` visits only active directories. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/displaced_file_survives_redaction.py`, an expected failure
