# Beside a watcher, `cdg merge` and `cdg revert` often print "Updated 0 files" after changing files
- Status: open
- Kind: wrong answers
- Known issue: Beside a watcher, `cdg merge` and `cdg revert` often print "Updated 0 files" after changing files
- Advice: Check the result with `git status`
- Scripts: `merge_beside_watcher_reports_no_files`
- Finder: a model that tested checkouts
- Trigger: Plain use; `cdg enable` always starts a watcher. Merge a fork that has changed one file.
- Symptom: "Merged NAME. Updated 0 files." and `updated_paths: []`, although the file has changed. An agent or script that reads the output concludes that the merge did nothing. `cdg revert` prints "Reverted 3 files ... Updated 0 files."
- Expected: "Updated 1 file.", and the path in `updated_paths`.
- Cause: crates/cdg/src/worktree/merge.rs:77-78. `merge_branch` releases its lease before `update_files`, so the watcher writes the files first. Read; the control confirms the dependency on the watcher.
- Elsewhere: crates/cdg/src/worktree/revert.rs:112 (seen). `restore`, `resolve` and `switch` were not checked.
- Fix: None yet.
- Test: the scenario, an expected failure
