# `git restore` records a redacted secret again, if it was committed during the thread
- Status: fixed
- Scripts: `git_restore_records_redacted_text`
- Finder: a model that tested secrets
- Symptom: A new replica read the secret at the head.
- Cause: The file in `HEAD` identified the text only if it was an imported blob, and the digests were removed once every directory was updated.
- Fix: The digest of a text stays while the `HEAD` of a directory has that text, which git then reveals anyway. Both kinds of evidence also apply when the secret had been deleted from the file. Taking the text at the same position in `HEAD` instead would mask a committed new key.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::redacted_text_that_was_committed_during_the_thread_is_not_recorded_again`, `redacted_text_that_git_restores_after_its_deletion_is_not_recorded_again`
