# A displaced file of an earlier thread keeps a redacted secret
- Status: fixed
- Scripts: `displaced_file_survives_redaction`
- Finder: a model that tested secrets
- Symptom: A copy in `displaced/` held the secret after `cdg redact --text`.
- Cause: Only the recorder of a file's own thread collected it.
- Fix: `cdg redact`, `cdg sync` and the watcher collect the displaced files of every thread that has a new redaction.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::a_sync_or_a_watcher_erases_the_store_and_the_displaced_files_of_an_earlier_thread`
