# A teammate's equal file admits an older untracked file
- Status: open
- Scripts: `equal_remote_file_admits_untracked_file`
- Finder: a model that tested clients
- Symptom: If a teammate creates a file that equals an older untracked one at the same path, later edits of the untracked file are uploaded.
- Cause: `write_batch` in `record/checkout.rs` adopts an equal file on disk, even if it predates the thread.
- Fix: none attempted. Refusing equal files would also block a directory that rejoins with the thread's own files.
- Test: `tests/scenarios/secrets/equal_remote_file_admits_untracked_file.py`, an expected failure
