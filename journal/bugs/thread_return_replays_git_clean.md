# Returning to a thread replays another thread's `git clean` as `rm`
- Status: open
- Scripts: `thread_return_replays_git_clean`
- Finder: a model that tested checkouts
- Symptom: When a guest returns to a thread, a `git clean` from another thread is recorded as `rm`, and deletes the owner's file.
- Cause: `init_worktree` compares the disk with the old thread's base, without the other thread's record of git commands. No fix has confirmed this.
- Fix: none aimed at it. The scenario passed 3 of 3 runs after the fix of guest_git_command_deletes_owner_work, but the cause has not been examined, so it may pass or fail.
- Test: `tests/scenarios/worktree/thread_return_replays_git_clean.py`, an expected failure
