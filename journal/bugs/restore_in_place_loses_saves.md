# An open process loses a save after its store is restored in place
- Status: fixed
- Scripts: `restore_in_place_loses_saves`
- Finder: a model that tested stores and merges
- Symptom: After `cp -a backup/. store`, a process that had the store open confirms a save that is lost, and the store then refuses to open.
- Cause: A handle noticed only a shorter log or another inode. Once another process had grown the restored log, it appended a record whose predecessor no reader knew. Release 0.3 has the bug too.
- Fix: Before each commit, and before it reads new records, a handle reads the header of its last record again. If that differs, it compares the whole log with its own commits, and fails as `storage` if they diverge. Commits that are only absent pass, because a write error can lose pages. It costs one read of 16 bytes for each commit. A restore during a write is not covered.
- Test: `crates/cdg-client/tests/store/links.rs::a_store_that_is_restored_in_place_refuses_saves`
