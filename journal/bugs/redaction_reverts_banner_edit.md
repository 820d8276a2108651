# After another thread's redaction, a sync overwrites an edit of a comment of asterisks
- Status: fixed
- Scripts: `redaction_reverts_banner_edit`
- Finder: a model that tested the documented limits
- Symptom: `/* Settings of a shop. */` became `/* Settings ************/` on disk and in the thread.
- Cause: Without a redaction delta in the thread, every run of four or more `*` in a redacted blob counted as erased.
- Fix: The document reads the exact ranges from the store, and the guess is removed.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::the_redaction_of_another_thread_keeps_an_edit_of_ordinary_asterisks`
