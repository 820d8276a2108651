# After a commit with a `pre-commit` hook, reverting that prompt deletes an earlier prompt's uncommitted lines
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_of_commit_removes_earlier_edits`
- Finder: a model that tested checkouts
- Trigger: Plain use, beside `cdg watch`. Prompt 1 adds a line. Prompt 2 commits another file; the hook sets unstaged changes aside for 2 s (`git checkout -- .`, then `git apply`). Revert prompt 2. Also seen with pre-commit 4.7.0, and with `cp` to a backup and back around `git checkout FILE`.
- Symptom: The line is deleted too, with exit status 0 and only "the cause of an edit is only inferred". `earlier`: reverting prompt 1 fails with a false conflict.
- Expected: Only prompt 2's file goes. `cdg blame` names prompt 1 for the line.
- Cause: The revert skipped git's removal, but undid the call's reinsertion, and took the reinserted characters for that call's.
- Fix: Lines that an unstated write restores directly after git has removed them keep their first writer, and are no edit of the prompt during which git ran. A warning names the file.
- Test: the scenario
