# An open process loses a save after its store is restored in place
- Status: open
- Scripts: `restore_in_place_loses_saves`
- Finder: a model that tested stores and merges
- Symptom: After `cp -a backup/. store`, a process that had the store open confirms a save that is lost, and the store then refuses to open.
- Cause: By the code, `read_new_records` detects only a shorter log, and `get_link_state` only another inode. Once another process has grown the log, the first appends a record whose predecessor no reader knows. It could verify its last record before an append. Release 0.3 has the bug too.
- Fix: none yet; it was not attempted.
- Test: the scenario `restore_in_place_loses_saves`, an expected failure
