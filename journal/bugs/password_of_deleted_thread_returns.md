# A redacted password is uploaded again if its blob's only synced thread was deleted
- Status: open
- Scripts: `password_of_deleted_thread_returns`
- Finder: a model that checked the fixes of redaction
- Symptom: A committed URL had a password, and the only synced thread of that commit was deleted. A checkout whose thread was never synced had changed the host. `cdg redact --text URL` exited 0, and that checkout then uploaded the password, which new clones got.
- Cause: After the erasure of an unreferenced blob, a checkout records again all characters that its replacement shares with the range, so that [a new key is not corrupted](redaction_corrupts_replacement.md). A changed host looks like such a replacement, and no fingerprint matches the changed URL. The fix of [the wider bug](redaction_misses_blob_of_deleted_thread.md) left this trigger.
- Fix: none yet. With the usual limit of 7 characters, the new key of an unsynced thread was corrupted.
- Test: `tests/scenarios/secrets/password_of_deleted_thread_returns.py`, an expected failure
