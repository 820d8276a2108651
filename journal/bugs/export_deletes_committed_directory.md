# An exported file deleted a teammate's directory at its path
- Status: fixed
- Scripts: `export_deletes_committed_directory`
- Finder: a model that tested checkouts
- Symptom: The commit lacked the committed files under that path, or the file at a parent of it.
- Cause: Each path was merged alone, and `git fast-import` replaces whatever is in the way.
- Fix: A new file conflicts with a directory or submodule at its path, and with a file or submodule at an ancestor, unless the export removes that.
- Test: `crates/cdg/tests/worktree/exports.rs::a_new_file_conflicts_with_whatever_the_target_has_at_its_path`
