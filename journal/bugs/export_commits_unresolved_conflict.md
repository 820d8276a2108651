# `cdg export git` commits the interleaved text of an unresolved conflict without a warning
- Status: open
- Kind: wrong answers
- Known issue: `cdg export git` commits the interleaved text of an unresolved conflict without a warning
- Scripts: `export_commits_unresolved_conflict`
- Finder: a model that tested checkouts
- Trigger: The checkout sets a value to 8, and a fork to 9. `cdg merge fork`, then `cdg export git`.
- Symptom: "Created commit", exit status 0. The commit has `RATE = 89`, which nobody wrote and which compiles. Git has no trace of the conflict. It also happens after resolving the `--markers` by hand, because that edit is held: the disk had `limit=35`, the commit `limit=3520`, and the warning named only a hold.
- Expected: A refusal, or a warning that names the file, as for held changes, ignored files and submodules.
- Cause: crates/cdg/src/worktree/export.rs:72 checks holds, but never the conflicts of `version`. Read, not confirmed.
- Elsewhere: not checked for `cdg fork` and `cdg resume`.
- Fix: None yet.
- Test: the scenario, an expected failure
