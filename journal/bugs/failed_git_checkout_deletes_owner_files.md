# A guest's `git switch` or `git merge` that fails midway deletes the owner's files
- Status: fixed
- Kind: data loss
- Scripts: `failed_git_checkout_deletes_owner_files`
- Finder: a model that tested checkouts
- Symptom: Git had removed two files when an LFS download failed or was interrupted. The owner lost both, with no hold or notice.
- Cause: A removal got a label only from a reflog entry, a stash or `AUTO_MERGE`. A failed checkout leaves none.
- Fix: If git has run since the previous scan, a removal that commits outside `HEAD` make is labelled, and one with which a checkout of a recent reference would start is held ([decision](../unfinished-changes.md#removals-that-git-leaves-no-record-of)).
- Test: the scenario
