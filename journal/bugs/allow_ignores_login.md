# `cdg redact --allow` ignores the saved login
- Status: open
- Scripts: `allow_ignores_login`
- Finder: a model that tested redaction and access control
- Symptom: `cdg redact --allow` ignores the saved login.
- Cause: The argument parser requires `--server` with `--allow`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/allow_ignores_login.py`, an expected failure
