# `capture.sqlite` of an earlier thread keeps a redacted secret
- Status: fixed
- Scripts: `marker_text_survives_redaction`
- Finder: a model that tested secrets
- Symptom: After `cdg redact --text`, the saved text of a resolved conflict still held the secret.
- Cause: Only a checkout of that thread dropped the text.
- Fix: `cdg redact`, `cdg sync` and the watcher drop it in every earlier thread that has a new redaction, unless the file still has those markers.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::the_conflict_markers_of_an_earlier_thread_are_erased`
