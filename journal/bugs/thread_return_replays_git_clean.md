# Returning to a thread replays another thread's `git clean` as `rm`
- Status: fixed
- Scripts: `thread_return_replays_git_clean`
- Finder: a model that tested checkouts
- Symptom: When a guest returns to a thread, a `git clean` from another thread is recorded as `rm`, and deletes the owner's file.
- Cause: The scan after a return had no evidence of git commands. The fix of guest_git_command_deletes_owner_work added their times, after which the original scenario passed 20 of 20 runs. But any later change of the directory, such as an editor's swap file, still dated the removal after the command.
- Fix: Leaving a thread drops those times. After a return, the removal of an uncommitted file that another directory has changed counts as git's. Cost: an `rm` of such a file on another thread separates the checkouts instead of being shared.
- Test: `git_discards::a_git_clean_on_another_thread_leaves_the_owner_unchanged`
