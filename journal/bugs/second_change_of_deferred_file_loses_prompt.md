# A prompt loses a deferred change if another of its calls changes that file
- Status: open
- Kind: wrong answers
- Summary: If two calls of a prompt change one file while the first change waits for `find` or git, `cdg revert` exits 0 and keeps those changes, or leaves the file under both names.
- Known issue: If an agent renames and then edits a file beside `find`, or two of its scripts replace one file beside `git add`, `cdg revert` undoes only a part of the prompt
- Advice: Check the result of the revert with `git status`
- Scripts: `second_change_of_deferred_file_loses_prompt`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: `rename`: the revert restores app.py and keeps the edited main.py. `twice`: both replacements stay. journal/unfinished-changes.md says that a shell call is then only a candidate, but here all candidates have one prompt. 0.4.0 passes; f474dcea fails too.
- Cause: fe9a81eb, partly fixed by 2a6d7d21. From reading: after the edit, the new path no longer has the removed file's digest, so it is recorded as a new file while the removal waits. In `twice`, both calls become `Doubtful`.
- Fix: None yet. Keep the target of a deferred move with its source. Link a change to the prompt that all of its candidates share.
- Test: the scenario, an expected failure
