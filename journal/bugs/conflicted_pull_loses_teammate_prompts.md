# After a `git pull` with a conflict, blame in that thread gives no prompt for the pulled lines
- Status: fixed
- Kind: wrong answers
- Scripts: `conflicted_pull_loses_teammate_prompts`
- Finder: a model that tested blame
- Trigger: `git pull` stops at a conflict in one file; a scan runs, as a watcher's does; the user edits the file and commits. Blame a teammate's line in another file of that pull.
- Symptom: Author `git`, `exact`, "Imported from git commit" with the user's own pre-merge commit, which lacks the line. There is no warning. The next thread answers correctly. It occurred in 2 of 24 random workflows.
- Expected: The teammate's prompt, as in a plain clone of the same commit.
- Cause: Blame read the file only at the `HEAD` of the last change by git. A merge that stops before its commit writes text that this commit lacks.
- Fix: Each line continues in the first of these that has it: that commit, the first and the last commit that the thread has made since, and `MERGE_HEAD`.
- Test: the scenario
