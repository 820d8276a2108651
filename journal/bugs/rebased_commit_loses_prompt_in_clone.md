# A thread's rebased commit is "not recorded" in a clone if a teammate changed that thread's earlier lines in the file
- Status: fixed
- Kind: wrong answers
- Scripts: `rebased_commit_loses_prompt_in_clone`
- Finder: a model that tested blame
- Trigger: One conversation commits lines, which are merged. A teammate renames a word in them, or formats them. The conversation adds another line to that file, commits, and runs `git pull --rebase` without a conflict.
- Symptom: `not recorded`, with complete coverage, for lines that nobody changed.
- Expected: A plain clone names the second prompt, as the author's checkout does.
- Cause: The lines of the thread's first commit counted as never committed once a teammate had changed them, so the thread seemed to be an abandoned attempt.
- Fix: If a thread fails that test, blame adds the lines that the file's earlier commits have added or removed since the thread's edits, and tests it again. Cost: one `git log` in that case.
- Test: the scenario
