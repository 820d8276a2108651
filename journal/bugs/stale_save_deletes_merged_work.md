# Four ways in which a stale save deleted merged work
- Status: fixed
- Scripts: `stale_save_deletes_merged_work`
- Finder: a model that tested the clients
- Symptom: A save from an outdated buffer, with an edit of its own, deleted a fork's change after a merge with conflicts, in the next thread, after `cdg switch`, or when `git add` followed it.
- Cause: A conflict dropped the file's older bases, a new thread had none, those of another branch were skipped, and `git add` made the save look like git's restore and an edit.
- Fix: After a merge with conflicts, a save is stale if it lacks the clean changes; a first version applied that to later bases too. The next thread shelves the older bases, and records their text again when a save needs it. A base of another branch counts as the common ancestor. A staged save of an older base is no restore. Cost: a new thread inherits the bases of at most 1,000 files, and none of a file with a conflict; short text that is recorded again loses its cause.
- Test: in `stale_saves`, `a_save_after_a_merge_with_conflicts_is_stale_only_if_it_lacks_the_clean_changes`, `a_stale_save_keeps_a_change_that_follows_a_resolved_conflict`, `a_stale_save_that_git_adds_keeps_a_merged_change` and `a_stale_save_keeps_a_forks_change_in_later_threads_and_after_a_switch`
