# An export committed a file that git ignores
- Status: fixed
- Scripts: `export_commits_ignored_file`, `export_applies_removed_ignore_rule`, `export_deletes_renamed_ignored_file`, `export_omits_file_after_forced_add`, `export_commits_other_ignored_files`, `export_restores_file_removed_by_amend`
- Finder: a model that tested the clients
- Symptom: A key file that was scanned once before its rule was added to `.gitignore` was committed beside that rule.
- Cause: A recorded file stays in the thread, and the export applied no ignore rules.
- Fix: A new file that git does not track is left out with a warning if the thread added its ignore rule after creating it, or the rule is only local. A trailer then lets the next export treat it as new again. If the commit lacks more files than that trailer counts, only those that a rule matches are. Leaving out every ignored file was tried first: a model that checked it found that a teammate's `git mv` became a removal, that another directory's rules applied, and that `git add -f` had no effect after one export.
- Test: the scenarios
- Scenario: keep
