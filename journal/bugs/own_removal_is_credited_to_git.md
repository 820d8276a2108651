# An agent's removal is credited to git if an unmerged branch removes that file
- Status: fixed
- Kind: wrong answers
- Scripts: `own_removal_is_credited_to_git`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: The prompt's other edits are undone, so the restored code imports a missing file. It needs no second directory. A stash of an earlier attempt, an earlier `cdg export git`, or a branch that only moves the file is enough. A guest's `git rm` also makes it leave the branch, so the owner never gets the removal. git-labels.md documents only the guest's departure.
- Cause: 3325662d labels every absent file that a commit outside `HEAD` removes, once git has run (`is_removal` in git/labels.rs). The label wins over a call that names the path, also where no other directory needs protection.
- Fix: The scan of a successful call's closing hook does not label an absent operand of its `rm` or `git rm`. An earlier attempt also counted open calls, so [a denied call shared a removal by git](denied_removal_shares_git_change.md). A removal by a script, a wildcard, a person, a failed call or a command with `||` still gets git's label, and so does one that a watcher records before the call ends.
- Test: the scenario, and the cases `failed` and `skipped` of `denied_removal_shares_git_change`
Owner: deferred
