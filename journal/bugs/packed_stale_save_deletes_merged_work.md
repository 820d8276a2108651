# A stale save whose object is packed or unstaged deletes merged work
- Status: open
- Kind: data loss
- Known issue: An outdated buffer that is saved by a rename after a command such as `git diff`, and then committed and packed, or added and unstaged, all between two scans, deletes a teammate's change; the history keeps it
- Advice: Keep `cdg watch` running
- Scripts: `packed_stale_save_deletes_merged_work`
- Finder: a model that checked the fixes of checkouts
- Symptom: A stale save by a rename, followed by a commit and `git gc`, or by `git add` and `git reset`, deleted a merged line.
- Cause: Without a newer loose object in the index, the first git command after the scan may itself have written the file.
- Fix: Partial. A save that [precedes git's first read of its attributes](sed_edit_before_tests_detaches_guest.md) is not git's. Omitting that condition [failed](staged_stale_save_deletes_merged_work.md).
- Test: the scenario of the same name, an expected failure with `earlier_command`
