# In the next thread, a stale save deletes a received change without a hold
- Status: open
- Kind: data loss
- Known issue: After a directory starts its next thread, a save of an outdated buffer deletes a line that it received in the previous thread, and nothing reports it. The history keeps the line
- Advice: Reload open files after a merge or a sync
- Scripts: `stale_save_in_next_thread_deletes_change`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A fork was merged, `cdg init` started the next thread, and a save of the buffer from before the merge removed the merged line from the branch.
- Cause: Protection ends with the thread, but an editor's buffer does not. This is a regression of [a fixed bug](stale_save_deletes_merged_work.md), whose tests were deleted. Its twin, `replaced_line_taken_for_stale_save next_thread`, is published, so the pair does not get the outcome that loses nothing.
- Fix: None yet. The next thread could inherit the protected text, so that both twins are held.
- Test: the scenario, an expected failure
