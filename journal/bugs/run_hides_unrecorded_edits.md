# `cdg run` succeeds although its command's edits are not recorded
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: In a nested worktree, the call was recorded in the outer directory, and none of its edits. A new repository, a file of 2 GiB and a name that is not UTF-8 were omitted as silently. Only `cdg status` listed them.
- Cause: `cdg run` did not report the paths that its scan had skipped.
- Fix: It refuses to start in a nested checkout, and exits with status 1 if a path that is not recorded is new or has changed.
- Test: the scenario `run_hides_unrecorded_edits`
