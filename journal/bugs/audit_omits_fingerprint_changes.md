# The audit log omits changes of fingerprints
- Status: open
- Kind: security
- Summary: `cdg redact --allow`, and a `cdg redact --text` without a match, change what the cluster erases for 90 days, and have no audit event
- Known issue: `cdg audit` has no event for `cdg redact --allow`, or for a redaction that matches nothing yet
- Advice: None
- Scripts: `audit_omits_fingerprint_changes`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: allow: any writer ends the protection of a secret, later uploads are served in clear text, and no event names him. no_match: later uploads are erased, and the command has no event.
- Cause: `Request::SetFingerprint` writes no event. Only the upload of a redacting delta does.
- Fix: None yet. Write an event for the project with the fingerprint of one shard.
- Test: the scenario, an expected failure
