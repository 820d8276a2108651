# The audit log omits changes of fingerprints
- Status: fixed
- Kind: security
- Scripts: `audit_omits_fingerprint_changes`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: allow: any writer ends the protection of a secret, later uploads are served in clear text, and no event names him. no_match: later uploads are erased, and the command has no event.
- Cause: `Request::SetFingerprint` writes no event. Only the upload of a redacting delta does.
- Fix: Each shard writes a `redact` event for the project in the batch of the fingerprint, with its lifetime as `period_ms`, or 0 for a removal. Release 0.4 decodes that event, and would refuse a new action. `cdg audit` lists the shards' events once.
- Test: the scenario
