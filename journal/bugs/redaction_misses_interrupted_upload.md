# `cdg redact --text` exits 0 and leaves the text of an interrupted upload on the node and in new backups
- Status: open
- Scripts: `redaction_misses_interrupted_upload`
- Finder: a model that tested the documented limits
- Symptom: `cdg redact --text` exits 0 and leaves the text of an interrupted upload on the node and in new backups.
- Cause: The search covers only committed deltas and their blobs. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/redaction_misses_interrupted_upload.py`, an expected failure
