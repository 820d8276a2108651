# A move by git and a later `chmod` reached the owner
- Status: fixed
- Scripts: `git_move_and_chmod_reach_owner`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest's stash or pull moved a file, `chmod` followed before a scan, and the file moved in the owner's checkout too. No release has this bug.
- Cause: [An earlier fix](move_after_pull_counts_as_git.md) took any change of the inode after the last write for a rename.
- Fix: The file must also be older than the last scan or checkout that had changes.
- Test: the scenario of the same name
- Scenario: keep
