# After `git stash pop; git commit; git merge` without a scan, a plain clone cannot name the prompt
- Status: open
- Kind: wrong answers
- Known issue: After `git stash pop; git commit; git merge` without a scan, a plain clone cannot name the prompt
- Advice: Run `cdg status` between `git stash pop` and the commit
- Scripts: `popped_commit_loses_prompt_in_clone`
- Finder: a model that tested blame
- Trigger: Plain use, in one shell command. Stash an agent's edit, update `main`, and return. Pop, commit and merge `main`, which changed another line of that file. A watcher does not prevent it.
- Symptom: In a plain clone, `unknown`; "these candidates fit equally well": the prompt, and "Changed on disk ... by no recorded tool call". Blame on the branch `commit/ID` gives only the latter (9 of 9).
- Expected: The prompt, as in the author's checkout.
- Cause: crates/cdg-worktree/src/record/saved_commits.rs:53-63 records the unscanned commit on `commit/ID` without a search for origins, so the popped lines become a person's new text. The branch's content is confirmed; the code was only read. I did not find why only some projects fail.
- Elsewhere: the branches `stash/ID` and `index/ID` use that function; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
