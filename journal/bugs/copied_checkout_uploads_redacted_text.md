# An unedited file uploads redacted text again after its index is rebuilt
- Status: fixed
- Scripts: `copied_checkout_uploads_redacted_text`, `rebuilt_index_uploads_redacted_text`, `upgraded_fork_uploads_redacted_text`
- Finder: a model that tested the documented limits
- Symptom: A copied checkout, or a fork after a move or an upgrade, recorded the secret as a new edit.
- Cause: The rebuilt index had the hash of each file's redacted base, which told the recorder that the placeholders had reached the disk. Also, a file that was mostly secret could be closest to a version from before the secret, and so count as a stale save.
- Fix: A file that a redaction may not have reached gets an unknown hash, and is masked before it is compared with versions.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::a_rebuilt_index_does_not_record_redacted_text_again`
- Scenario: keep (`upgraded_fork_uploads_redacted_text`)
