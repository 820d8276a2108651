# A node stores and serves redacted text while `cdg_pending_erasures` is 0
- Status: open
- Scripts: `viewer_keeps_redacted_blob`
- Finder: a model that tested redaction and access control
- Symptom: For up to 60 s after another thread's blob redaction, a node's viewer stores and serves the text while `cdg_pending_erasures` is 0.
- Cause: The viewer's replica checks blob redactions every 60 s, and the metric counts only the storage engine. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/viewer_keeps_redacted_blob.py`, an expected failure
