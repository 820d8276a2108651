# `cdg export git` commits the interleaved text of an unresolved conflict without a warning
- Status: fixed
- Kind: wrong answers
- Scripts: `export_commits_unresolved_conflict`
- Finder: a model that tested checkouts
- Trigger: The checkout sets a value to 8, and a fork to 9. `cdg merge fork`, then `cdg export git`.
- Symptom: "Created commit", exit status 0. The commit has `RATE = 89`, which nobody wrote and which compiles. Git has no trace of the conflict. It also happens after resolving the `--markers` by hand, because that edit is held: the disk had `limit=35`, the commit `limit=3520`, and the warning named only a hold.
- Expected: A refusal, or a warning that names the file, as for held changes, ignored files and submodules.
- Cause: The export never listed the conflicts of its version.
- Fix: `export_commit` refuses a version with a conflict, and names the files. Cost: a script that exports after a merge with conflicts must run `cdg resolve` first.
- Test: the scenario
