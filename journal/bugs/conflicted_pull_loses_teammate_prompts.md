# After a `git pull` with a conflict, blame in that thread gives no prompt for the pulled lines
- Status: open
- Kind: wrong answers
- Known issue: After a `git pull` with a conflict, blame in that thread gives no prompt for the pulled lines
- Scripts: `conflicted_pull_loses_teammate_prompts`
- Finder: a model that tested blame
- Trigger: `git pull` stops at a conflict in one file; a scan runs, as a watcher's does; the user edits the file and commits. Blame a teammate's line in another file of that pull.
- Symptom: Author `git`, `exact`, "Imported from git commit" with the user's own pre-merge commit, which lacks the line. There is no warning. The next thread answers correctly. It occurred in 2 of 24 random workflows.
- Expected: The teammate's prompt, as in a plain clone of the same commit.
- Cause: crates/cdg-api/src/blame/committed.rs:276 reads the file at `find_last_commit` (crates/cdg-worktree/src/git_records.rs:41): the `HEAD` of the last change by git. Later commit records are ignored. Read, not confirmed.
- Elsewhere: seen after `git merge --no-commit` and `git merge --squash` of a teammate's branch, without a conflict. A conflicted rebase or cherry-pick is correct.
- Fix: None yet.
- Test: the scenario, an expected failure
