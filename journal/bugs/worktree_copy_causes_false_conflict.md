# Merges conflict with a worktree's copy of committed edits
- Status: fixed
- Scripts: `worktree_copy_causes_false_conflict`
- Finder: a model that fixed merges, with a comparison of random merges with git
- Symptom: With an uncommitted edit before each commit, 9 of 112 random histories had a conflict that git lacks. In 3, a fork had an earlier state of a committed file (`superseded`). In 6, three branches merged each other and changed a committed file (`renamed` is one of them).
- Cause: No version had exactly the commit's edits, so the worktree recorded them again. From reading: the base did not advance to an edit that the commit had superseded, and merges among three branches could keep different copies.
- Fix: The branch [starts at the recorded version](../worktree-start-version.md), and an overlay hides what the commit omits, so no committed edit is recorded again.
- Test: the scenario, and `worktree/overlays`
- Scenario: keep
