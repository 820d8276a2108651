# After a commit with a `pre-commit` hook, reverting that prompt deletes an earlier prompt's uncommitted lines
- Status: open
- Kind: wrong answers
- Known issue: After a commit with a `pre-commit` hook, reverting that prompt deletes an earlier prompt's uncommitted lines
- Scripts: `revert_of_commit_removes_earlier_edits`
- Finder: a model that tested checkouts
- Trigger: Plain use, beside `cdg watch`. Prompt 1 adds a line. Prompt 2 commits another file; the hook sets unstaged changes aside for 2 s (`git checkout -- .`, then `git apply`). Revert prompt 2. Also seen with pre-commit 4.7.0, and with `cp` to a backup and back around `git checkout FILE`.
- Symptom: The line is deleted too, with exit status 0 and only "the cause of an edit is only inferred". `earlier`: reverting prompt 1 fails with a false conflict.
- Expected: Only prompt 2's file goes. `cdg blame` names prompt 1 for the line.
- Cause: crates/cdg-worktree/src/revert/mod.rs:135 skips git's removal, but undoes the call's reinsertion, although its origin is another prompt. revert/tracked_text.rs:63 also ignores that origin. Read only.
- Elsewhere: `git stash` with `git stash pop` is correct.
- Fix: None yet.
- Test: the scenario, an expected failure
