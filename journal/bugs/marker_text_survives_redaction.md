# `capture.sqlite` of an earlier thread keeps a redacted secret
- Status: open
- Scripts: `marker_text_survives_redaction`
- Finder: a model that tested redaction and access control
- Symptom: `capture.sqlite` of an earlier thread keeps a redacted secret that was once between conflict markers.
- Cause: The saved marker text outlives the markers, and `cdg redact` visits only active directories. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/marker_text_survives_redaction.py`, an expected failure
