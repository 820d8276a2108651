# A redacted password is uploaded again if its blob's only synced thread was deleted
- Status: fixed
- Scripts: `password_of_deleted_thread_returns`
- Finder: a model that checked the fixes of redaction
- Symptom: A committed URL had a password, and the only synced thread of that commit was deleted. A checkout whose thread was never synced had changed the host. `cdg redact --text URL` exited 0, and that checkout then uploaded the password, which new clones got.
- Cause: After the erasure of an unreferenced blob, a checkout recorded again all characters that its replacement shares with the range, so that [a new key is not corrupted](redaction_corrupts_replacement.md). A changed host looks like such a replacement, and no fingerprint matches the changed URL. The fix of [the wider bug](redaction_misses_blob_of_deleted_thread.md) left this trigger.
- Fix: Unreferenced blobs have no rule of their own any more, and their erasures no marker. A checkout records 8 or more characters again only if the text shows that [the credential is what changed](redaction_corrupts_replacement.md). Cost: in such a thread, a new key behind a random identifier now gets asterisks, as it does after any other redaction.
- Test: `tests/scenarios/secrets/password_of_deleted_thread_returns.py`; `crates/cdg/tests/worktree/secrets/extent.rs::the_redaction_of_an_unreferenced_blob_keeps_the_replacement_of_an_unsynced_thread` for the opposite case
