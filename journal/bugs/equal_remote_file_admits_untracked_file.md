# A teammate's equal file admits an older untracked file
- Status: fixed
- Scripts: `equal_remote_file_admits_untracked_file`
- Finder: a model that tested clients
- Symptom: If a teammate creates a file that equals an older untracked one at the same path, later edits of the untracked file are uploaded.
- Cause: `write_batch` in `record/checkout.rs` adopts an equal file on disk, even if it predates the thread.
- Fix: An older untracked file blocks the path whether or not it is equal. A checkout that the user requested, such as `cdg clone`, still adopts one that was created after the thread's import.
- Test: the scenario `equal_remote_file_admits_untracked_file`
