# A synced thread of a repository without commits cannot be cloned
- Status: fixed
- Scripts: none
- Finder: a model that tested the commands
- Symptom: `cdg sync` succeeded, and `cdg clone` said that the thread does not exist.
- Cause: A thread exists on the host only with a delta, and `cdg init` wrote none without a commit. So its name was not held either.
- Fix: Every thread starts with the record of its git branch. For an empty thread of an earlier release, repeat `cdg init`.
- Test: `worktree/thread_names`
