# A guest's merge of a removal deletes the owner's file if 200 commits follow before a scan
- Status: fixed
- Kind: data loss
- Scripts: `merged_removal_behind_commits_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: The owner's file was deleted, with no hold or notice.
- Cause: Only 200 reflog entries were read. Without the previous position, the whole range counted as the guest's own commit.
- Fix: The whole reflog is read if those do not reach the previous snapshot. Without a reflog, a range that has a merge, or a commit of another branch, counts as a checkout.
- Test: the scenario
