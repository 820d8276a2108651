# `cdg run` succeeds although its command's edits are not recorded
- Status: open
- Kind: data loss
- Known issue: `cdg run` exits with status 0 and prints nothing if its command edits a path that was already [not recorded](../../docs/recorded-files.md), such as a nested repository. Deleting the sandbox then loses those edits
- Advice: Check `cdg status` before you delete a sandbox
- Finder: a model that followed the guides as a user
- Symptom: In a nested worktree, the call was recorded in the outer directory, and none of its edits. A new repository, a file of 2 GiB and a name that is not UTF-8 were omitted as silently. Only `cdg status` listed them.
- Cause: `cdg run` did not report the paths that its scan had skipped. It still reports none that was skipped before it started.
- Fix: Partial. It refuses to start in a nested checkout, and exits with status 1 for a newly skipped path.
- Test: the scenario `run_hides_unrecorded_edits`; `existing` is an expected failure
