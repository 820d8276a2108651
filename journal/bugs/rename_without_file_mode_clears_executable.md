# With `core.fileMode=false`, a rename removed the executable bit for everyone
- Status: fixed
- Scripts: `rename_without_file_mode_clears_executable`
- Finder: a model that tested git and operating system settings
- Symptom: After `git mv`, the file had mode 644 in other checkouts.
- Cause: A new path was recorded as a regular file, although git's index has its mode.
- Fix: A new path takes its mode from git's index.
- Test: `crates/cdg/tests/worktree/filters.rs::a_moved_file_takes_its_mode_from_the_index_if_the_disk_has_none`
