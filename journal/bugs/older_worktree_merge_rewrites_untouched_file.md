# Merging a worktree of an older commit replaces newer lines by copies
- Status: open
- Kind: wrong answers
- Known issue: If git resets a worktree to an older commit, or an edit, `cdg blame` or `cdg comment` there records an overlay, a merge replaces the newer lines of those files by copies, so a concurrent deletion of them, or the same merge on another replica, becomes a conflict
- Advice: Resolve the listed conflict
- Scripts: `older_worktree_merge_rewrites_untouched_file`
- Finder: a model that tested clients
- Symptom: A comment on such a line detaches, a teammate's concurrent deletion of it becomes a conflict, and `cdg log` lists a call that did not change the file. A fork's deletion was dropped.
- Cause: A git change of the worktree deletes the newer lines. The merge contains that deletion, and no operation undeletes, so it inserts copies.
- Fix: A worktree of an older commit [starts at the recorded version](../worktree-start-version.md) and deletes nothing. A comment follows text that git deleted to the result of the first merge in which only one side has that deletion, and a merge's writes are not listed under their inferred cause. Open (`guest reset`): the guest deletes characters that git has already deleted, so the copy stays, with a conflict. A fix needs an operation that undeletes, which is a new format.
- Test: the scenario; `guest reset` is an expected failure
