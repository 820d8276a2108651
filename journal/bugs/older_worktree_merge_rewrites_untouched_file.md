# Merging a worktree of an older commit replaces newer lines by copies
- Status: open
- Kind: wrong answers
- Known issue: Merging a git worktree that is at a commit before the thread's, or was reset to an older one, replaces the newer lines by copies, so a concurrent deletion of them becomes a conflict
- Advice: Create worktrees at `HEAD`
- Scripts: `older_worktree_merge_rewrites_untouched_file`
- Finder: a model that tested clients
- Symptom: A comment on such a line detaches, a teammate's concurrent deletion of it becomes a conflict, and `cdg log` lists a call that did not change the file. A fork's deletion was dropped.
- Cause: The worktree's branch starts at the import, so its git change deletes the newer lines. The merge contains that deletion, and no operation undeletes, so it inserts copies.
- Fix: `fork` is fixed with `older_worktree_merge_affects_later_work`. `comment`: a comment follows text that git deleted to the result of the first merge in which only one side has that deletion. `log`: a merge's writes are not listed under their inferred cause. `guest` is open. The guest deletes characters that git has already deleted, so the copy stays, with a conflict. A fix needs an operation that undeletes, which is a new format.
- Test: the scenario `older_worktree_merge_rewrites_untouched_file`
