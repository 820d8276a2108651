# Merging a worktree undid a guest's concurrent change
- Status: fixed
- Scripts: `worktree_merge_undoes_guest_change`
- Finder: a model that tested the clients
- Symptom: The owner committed a line and a file, and merged a worktree of that commit. A guest's concurrent removal or edit of them was undone in half of the runs.
- Cause: The worktree records the commit as new text and files. Random IDs decided which copy the merge kept, and the guest's change named the original.
- Fix: Text that git inserted on another branch than `main` ranks after every other copy. The rank depends only on the inserting delta, so concurrent merges still agree on a copy; keeping the target's text would let opposite merges delete both. Of two files the target's stays (`removal_concurrent_with_merge_is_dropped`). Limits, from reading: of two such git copies the first in the text stays. Where git replaced more characters than the original edit did, a branch merge copies the line and a sync lists a conflict. An older release uses another order.
- Test: the scenario
- Scenario: keep
