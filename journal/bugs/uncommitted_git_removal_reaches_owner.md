# A guest's `git merge --squash` or `git restore --source` that only removes files deletes them for the owner
- Status: fixed
- Kind: data loss
- Scripts: `uncommitted_git_removal_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: The owner's file was deleted, with no hold or notice.
- Cause: A removal that commits outside `HEAD` make got a label only once it was committed.
- Fix: It gets one whenever git has run since the previous scan, as a blob of those commits does ([decision](../unfinished-changes.md#removals-that-git-leaves-no-record-of)).
- Test: the scenario
