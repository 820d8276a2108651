# `cdg sync` and `cdg watch` do not download the redactions of a repository's earlier threads
- Status: fixed
- Scripts: `sync_skips_redaction_of_earlier_thread`
- Finder: a model that tested secrets
- Symptom: After a sync, `cdg blame` still printed a redacted prompt.
- Cause: Other threads were synced only if they had something to upload.
- Fix: `cdg sync` syncs every thread of the repository, 16 at a time. The watcher does so at its start and every 5 minutes. Cost: one connection for each earlier thread, and `cdg sync` fails if the host of one is unavailable.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::a_sync_or_a_watcher_erases_the_store_and_the_displaced_files_of_an_earlier_thread`
