# An agent's removal is credited to git if an unmerged branch removes that file
- Status: fixed
- Kind: wrong answers
- Scripts: `own_removal_is_credited_to_git`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: The prompt's other edits are undone, so the restored code imports a missing file. It needs no second directory. A stash of an earlier attempt, an earlier `cdg export git`, or a branch that only moves the file is enough. A guest's `git rm` also makes it leave the branch, so the owner never gets the removal. Breaks B1 and V4. git-labels.md documents only the guest's departure.
- Cause: 3325662d labels every absent file that a commit outside `HEAD` removes, once git has run (`is_removal` in git/labels.rs). The label wins over a call that names the path, also where no other directory needs protection.
- Fix: A path that an open call passes to `rm` or `git rm` is neither labelled nor held as the removal of another commit ([decision](../unfinished-changes.md)).
- Test: the scenario
