# In the next thread, a stale save deletes a received change without a hold
- Status: open
- Kind: data loss
- Known issue: After a directory starts its next thread, a save of an outdated buffer deletes a line that it received and committed in the previous thread. Only `git diff` shows that, and the commit keeps the line
- Advice: Reload open files after a merge or a sync
- Scripts: `stale_save_in_next_thread_deletes_change`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A fork was merged, `cdg init` started the next thread, and a save of the buffer from before the merge removed the merged line from the branch.
- Cause: Protection ends with the thread, but an editor's buffer does not. This is a regression of [a fixed bug](stale_save_deletes_merged_work.md), whose tests were deleted. Its twin, `replaced_line_taken_for_stale_save next_thread`, was published, so the pair did not get the outcome that loses nothing.
- Fix: Partial. A new thread records the uncommitted changes again. In each file that had a received change, those now count as received, so both twins are held. Committed text is part of the new import, which is never protected.
- Test: the scenario, whose case `committed` is an expected failure, and `a_stale_save_keeps_an_uncommitted_merged_change_in_later_threads`
