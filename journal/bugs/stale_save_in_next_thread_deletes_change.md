# In the next thread, a stale save deletes a received change without a hold
- Status: fixed
- Scripts: `stale_save_in_next_thread_deletes_change`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A fork was merged, `cdg init` started the next thread, and a save of the buffer from before the merge removed the merged line from the branch.
- Cause: Protection ends with the thread, but an editor's buffer does not. This is a regression of [a fixed bug](stale_save_deletes_merged_work.md), whose tests were deleted. Its twin, `replaced_line_taken_for_stale_save next_thread`, was published, so the pair did not get the outcome that loses nothing.
- Fix: A new thread lists, for each path, the earlier threads in which the directory received a change of it, and the gate also reads their histories. That covers committed text, and replaces the marking of uncommitted changes as received. Protection ends when that thread leaves the disk, 14 days or more after its last use ([decision](../hold-scope.md)).
- Test: the scenario, and in `stale_saves` `a_stale_save_keeps_a_merged_change_in_later_threads`, `a_merged_change_of_an_earlier_thread_follows_the_renames_of_its_file` and `a_stale_save_of_a_whole_file_is_held_in_the_next_thread`
- Review: by a model that did not write it: the test is unchanged. The fix does not cover a buffer that stays open for longer than the earlier thread stays on the disk.
