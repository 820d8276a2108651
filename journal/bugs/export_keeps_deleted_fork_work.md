# An export kept deleted work after two forks were exported
- Status: fixed
- Scripts: `export_keeps_deleted_fork_work`, `export_conflicts_after_equal_forks`
- Finder: a model that tested the clients
- Symptom: After both forks were merged, `cdg export git` exited 0 and kept a line and a file that the thread had deleted. Release 0.3 was not affected.
- Cause: The start of an export was only the newest exported version, which lacked the other fork's work.
- Fix: The start is the union of all exported versions that the new one contains. Its files are merged as git merges them: the plain union had two copies of an equal change, which a model that checked the fix saw as a false conflict.
- Test: `crates/cdg/tests/worktree/exports.rs::deleting_the_work_of_an_exported_fork_is_exported`
