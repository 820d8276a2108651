# After a pull, an export removed a teammate's executable bit or symlink
- Status: fixed
- Scripts: `export_reverts_pulled_file_mode`
- Finder: a model that tested git and operating system settings
- Symptom: A change of mode in the commit, under `core.fileMode=false` or `core.symlinks=false`.
- Cause: A new path was recorded as a regular file, although git's index has its mode.
- Fix: A new path takes its mode from git's index. Under `core.fileMode=false`, an export keeps the base's mode unless the thread has changed it. A pulled change of an existing file's mode is still not recorded there.
- Test: `crates/cdg/tests/worktree/exports.rs::a_pulled_change_that_the_disk_cannot_show_is_not_reverted`
