# `git lfs prune` destroyed a recorded version of an LFS file
- Status: fixed
- Scripts: `lfs_prune_deletes_recorded_version`
- Finder: a model that tested the documented limits
- Symptom: `cdg restore` could not write that version.
- Cause: A thread has only the pointer, and no git reference protects the object of an uncommitted version.
- Fix: Recording makes a durable hard link to the object in `.git/cdg/lfs`, and a checkout links it back. Pruning therefore no longer frees those objects. They are not uploaded, so only this repository can restore them.
- Test: `crates/cdg/tests/worktree/filters.rs::a_recorded_lfs_version_survives_pruning`
