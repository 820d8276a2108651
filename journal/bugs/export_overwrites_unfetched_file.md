# In a blobless clone, an export overwrote a teammate's file
- Status: fixed
- Scripts: `export_overwrites_unfetched_file`
- Finder: a model that tested checkouts
- Symptom: Exit status 0 where a full clone reports a conflict.
- Cause: A file whose blob is missing was taken for an absent file.
- Fix: A target or base that cannot be read is a conflict, unless its object ID is that of content which the thread has.
- Test: `crates/cdg/tests/worktree/exports.rs::a_new_file_conflicts_with_whatever_the_target_has_at_its_path`
