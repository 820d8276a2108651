# Three ways in which a stale save deleted merged work
- Status: fixed
- Scripts: `stale_save_deletes_merged_work`
- Finder: a model that tested the clients
- Symptom: A save from an outdated buffer, with an edit of its own, deleted a fork's change after a merge with conflicts, in the next thread, or after `cdg switch`. [A fourth way](staged_stale_save_deletes_merged_work.md) is open.
- Cause: A conflict dropped the file's older bases, a new thread had none, and those of another branch were skipped.
- Fix: After a merge with conflicts, a save is stale if it lacks the clean changes, edits no conflict and replaces no markers; a first version also misjudged later bases, and resolutions that undo a clean change. The next thread shelves the older bases, and records their text again when a save needs it. A base of another branch counts as the common ancestor. Cost: a new thread inherits the bases of at most 1,000 files, and none of a file with a conflict; short text that is recorded again loses its cause.
- Test: in `stale_saves`, `a_save_that_resolves_a_conflict_is_held` and `a_stale_save_keeps_a_change_that_a_switch_has_written`. In the next thread the bug [returned once](stale_save_in_next_thread_deletes_change.md).
