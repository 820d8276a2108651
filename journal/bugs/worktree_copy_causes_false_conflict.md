# Merges conflict with a worktree's copy of committed edits
- Status: open
- Kind: wrong answers
- Known issue: If a commit of the thread omits an earlier edit, merges between a worktree of it and a fork or another worktree can list false conflicts in its files, as can later merges with `main`
- Advice: Commit all edits before creating a worktree
- Scripts: `worktree_copy_causes_false_conflict`
- Finder: a model that fixed merges, with a comparison of random merges with git
- Symptom: With an uncommitted edit before each commit, 9 of 112 random histories had a conflict that git lacks. In 3, a fork had an earlier state of a committed file (`superseded`). In 6, three branches merged each other and changed a committed file (`renamed` is one of them).
- Cause: No version has exactly the commit's edits, so the worktree [records them again](../worktree-start-version.md). From reading: the base does not advance to an edit that the commit has superseded, and merges among three branches can keep different copies.
- Fix: None for such commits. Without the uncommitted edit, none of the 112 histories has a false conflict.
- Test: the scenario, an expected failure
- Scenario: keep
