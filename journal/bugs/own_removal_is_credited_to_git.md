# An agent's removal is credited to git if an unmerged branch removes that file
- Status: open
- Kind: wrong answers
- Summary: `git rm FILE`, or `rm FILE; git status`, is recorded as "Imported from git commit", without its call. `cdg revert` then exits 0, and neither restores nor names the file.
- Known issue: If an unmerged git branch removes a file, an agent's own removal of it is credited to git, and `cdg revert` silently leaves it removed
- Advice: Check `git status` after the revert, and restore the file with git
- Scripts: `own_removal_is_credited_to_git`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: The prompt's other edits are undone, so the restored code imports a missing file. It needs no second directory. A stash of an earlier attempt, an earlier `cdg export git`, or a branch that only moves the file is enough. A guest's `git rm` also makes it leave the branch, so the owner never gets the removal. git-labels.md documents only the guest's departure.
- Cause: 3325662d labels every absent file that a commit outside `HEAD` removes, once git has run (`is_removal` in git/labels.rs). The label wins over a call that names the path, also where no other directory needs protection.
- Fix: None yet. Do not label a removal whose path an open call names, or hold it with its cause. At least name the file in the revert. One attempt exempted the operands of `rm` and `git rm` in open calls. It was undone, because [a denied call then shared a removal by git](denied_removal_shares_git_change.md). A second one (e893cfb6) exempted only the absent operands of a successful call. It was undone, because [an `rm` that was skipped or removed something else did the same](unused_removal_shares_git_change.md). A command's text does not show which program removed a file.
- Test: the scenario, an expected failure
Owner: deferred
