# `cdg blame` failed while a watcher wrote a remote change
- Status: fixed
- Scripts: none
- Finder: the fault harness, in 1 of 108 runs, once it judged the errors of `cdg blame`
- Symptom: `cdg blame` exited 1 with "delta ID is unknown".
- Cause: The command read the file's version from the directory's state, which the watcher had advanced since the command had loaded its document.
- Fix: `get_disk_version` and `switch_branch` refresh the document after they have read the state.
- Test: `crates/cdg/tests/worktree/syncing.rs::a_command_reads_a_disk_version_that_another_process_has_just_recorded`
