# After `git stash pop; git commit; git merge` without a scan, a plain clone cannot name the prompt
- Status: fixed
- Kind: wrong answers
- Scripts: `popped_commit_loses_prompt_in_clone`
- Finder: a model that tested blame
- Trigger: Plain use, in one shell command. Stash an agent's edit, update `main`, and return. Pop, commit and merge `main`, which changed another line of that file. A watcher does not prevent it.
- Symptom: In a plain clone, `unknown`; "these candidates fit equally well": the prompt, and "Changed on disk ... by no recorded tool call". Blame on the branch `commit/ID` gives only the latter (9 of 9).
- Expected: The prompt, as in the author's checkout.
- Cause: A commit that no scan had seen was recorded on `commit/ID` without a search for origins, so the popped lines became a person's new text.
- Fix: The edits on `commit/ID`, `stash/ID` and `index/ID` get origins. A file that git had also changed before that commit, with no scan between, still gets none.
- Test: the scenario
