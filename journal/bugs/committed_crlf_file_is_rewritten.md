# An edit of a file that was committed with CRLF rewrote all its lines
- Status: fixed
- Scripts: `committed_crlf_file_is_rewritten`
- Finder: a model that tested git and operating system settings
- Symptom: With `core.autocrlf` or `text=auto`, a fork and an export converted the whole file.
- Cause: Git decides this from the index's blob, and both converted with an empty index.
- Fix: Every conversion gets the index entries of its files. That costs up to two more git processes for each batch.
- Test: `crates/cdg/tests/worktree/filters.rs::a_file_that_was_committed_with_crlf_keeps_it`
