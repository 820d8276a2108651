# Joining a thread of a sparse partial clone recorded the rest of the repository
- Status: fixed
- Scripts: `joining_partial_import_records_files`
- Finder: a model that tested git and operating system settings
- Symptom: Each file outside the owner's cone became the guest's new file, and its export was a conflict.
- Cause: The import omits missing blobs, but joining assumed that it equals the commit.
- Fix: The guest's index keeps the committed content of those files, so each is recorded only when it changes. An export reads its base from git.
- Test: `crates/cdg/tests/worktree/exports.rs::a_file_that_a_partial_import_lacks_is_recorded_only_when_it_changes`
