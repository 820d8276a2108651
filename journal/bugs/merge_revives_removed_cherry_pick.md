# A merge revives a cherry-picked change that a later commit has removed
- Status: fixed
- Scripts: `merge_revives_removed_cherry_pick`
- Finder: a model that tested working directories
- Symptom: The deleted line returned as an uncommitted change.
- Cause: A merge never inserts text that a user deleted, whenever the scans ran. But the corrected file equals a three-way merge of the other commit alone, so the scan labels it as git's. `read_squashed_base` ignored the commit that has all of the worktree's changes as soon as the target had any write by git, although this write never had the line. The input passed before scans repeated three-way merges.
- Fix: The squashed commit is part of the base, unless a recorded write by git in the target has dropped a commit, or had all of its changes before or after the write.
- Test: the scenario
