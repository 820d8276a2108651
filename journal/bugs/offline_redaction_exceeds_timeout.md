# An offline redaction exceeds its timeout
- Status: open
- Scripts: `offline_redaction_exceeds_timeout`
- Finder: a model that fixed redaction
- Symptom: `cdg redact --timeout-ms 200` took 48 s without a reachable cluster.
- Cause: Probably `SilenceExtension`, which adds 16 estimated round trips.
- Fix: none yet.
- Test: `tests/scenarios/secrets/offline_redaction_exceeds_timeout.py`, an expected failure
