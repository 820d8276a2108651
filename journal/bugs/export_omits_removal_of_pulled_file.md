# An export omitted the removal or rename of a pulled file
- Status: fixed
- Scripts: `export_omits_removal_of_pulled_file`
- Finder: a model that tested the clients and checkouts
- Symptom: Exit status 0, and the commit still had the old path.
- Cause: Only the paths that differ between the import and the version were merged.
- Fix: The paths that git changed up to the base, and that the thread has written, are merged too. Finding them reads the thread's runs since the import or the last export.
- Test: `crates/cdg/tests/worktree/exports.rs::undoing_a_pulled_change_is_exported`
