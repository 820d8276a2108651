# In a nested worktree, the next conversation stops recording the files that the previous one created
- Status: open
- Scripts: `worktree_file_unrecorded_in_next_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: In a nested worktree, the next conversation stops recording the files that the previous one created.
- Cause: `create_fork` joins the new thread without the previous capture, so those files count as untracked files that predate it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/worktree_file_unrecorded_in_next_thread.py`, an expected failure
