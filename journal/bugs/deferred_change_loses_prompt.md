# A change that waits for an unrelated process loses its prompt
- Status: fixed
- Kind: wrong answers
- Scripts: `deferred_change_loses_prompt`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: `cdg revert PROMPT` exits 0, and keeps the removal or the edit that the prompt's script made. `git mv` beside `find` is lost in the same way. Breaks B7, P5 and V4. A lone `rm old.py` that names its file kept its link.
- Cause: fe9a81eb, `list_unfinished_changes` puts these paths in `unsettled_paths`, so the call becomes `Unscanned`, and is the cause only of what its input holds. `has_running_remover` counts every `find`, also one inside the root. It also counts any outside process with a directory open below the root that changed within 5 s. By the code, that includes cdg's own processes in a fork, whose `UsageLock` keeps the store directory under the checkout's `.git` open; with a fork that was idle for 12 s the case passes. Every holder of `index.lock` counts too, although `git add` and `git status` write no file.
- Fix: Each hook lists the deferred changes. A call that has ended stays the candidate for those that appeared during it, until they are recorded, and later calls do not count for them. cdg's own processes are no removers ([decision](../unfinished-changes.md)).
- Test: the scenario, and `deferred_change_keeps_own_cause`
