# Merging a worktree of an older commit replaces newer lines by copies
- Status: fixed
- Scripts: `older_worktree_merge_rewrites_untouched_file`
- Finder: a model that tested clients
- Symptom: A comment on such a line detaches, a teammate's concurrent deletion of it becomes a conflict, and `cdg log` lists a call that did not change the file. A fork's deletion was dropped.
- Cause: A git change of the worktree deletes the newer lines. The merge contains that deletion, and no operation undeletes, so it inserts copies.
- Fix: A worktree of an older commit [starts at the recorded version](../worktree-start-version.md) and deletes nothing. If git deletes lines later, the merge [revives them](../revival.md) with their IDs, so a concurrent deletion or comment applies to them, and concurrent merges give one line. A merge's writes are not listed under their inferred cause.
- Test: the scenario, and `revivals` in the behavior tests of `cdg-core`
