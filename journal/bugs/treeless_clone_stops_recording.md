# In a treeless clone, one edit and `git add` stopped all recording
- Status: fixed
- Scripts: `treeless_clone_stops_recording`
- Finder: a model that tested git and operating system settings
- Symptom: Every command failed with "unable to read tree".
- Cause: The search for content that git may have written compared the last 300 commits with their parents, and its error failed the scan.
- Fix: After that error in a partial clone, the search compares the commits whose trees are present.
- Test: `crates/cdg/tests/worktree/exports.rs::a_treeless_clone_records_and_exports_a_staged_edit`
