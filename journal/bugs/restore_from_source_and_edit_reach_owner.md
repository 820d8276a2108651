# `git restore --source` and an edit count as a stale save
- Status: open
- Kind: wrong answers
- Known issue: A person's `git restore --source` and an edit before the next scan count as a stale save, so a teammate's discarded change returns, with a warning
- Advice: Run `cdg status` before the edit
- Scripts: `restore_from_source_and_edit_reach_owner`
- Finder: a model that checked the fixes of checkouts
- Symptom: The discarded line of a teammate returned with a warning, and the edit reached the owner.
- Cause: That command leaves git's index unchanged, exactly as [a stale save by a rename](staged_stale_save_deletes_merged_work.md) does.
- Fix: None is possible without a hook. The only candidate evidence is that the file was created some time before its last write. But `sed -i` and a stale save in place leave that too, with the same bytes and the same index, and `git commit` overwrites the access time of `.git/config` in both. Taking both for git's change lets the stale save delete the teammate's line.
- Test: the scenario of the same name, an expected failure; with `stale`, it checks the opposite history
