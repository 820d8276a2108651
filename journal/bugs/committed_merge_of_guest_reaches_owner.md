# A guest's git merge that is committed before a scan changes the owner's files
- Status: fixed
- Scripts: `committed_merge_of_guest_reaches_owner`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: The owner's checkout gained a line of the guest's squashed branch, and lost the file that the guest's cherry-pick removed. No hold was listed.
- Cause: A three-way result or a removal has no blob that labels it. This is a regression of [a fixed bug](committed_three_way_merge_reaches_owner.md). `a_new_blob_that_is_committed_before_a_scan_is_shared_like_its_edit` treats it as the twin of an edit, but sharing both is silent, and breaks the promise that a git command does not change a teammate's files.
- Fix: A scan repeats the merge, and compares blob IDs. [committed_squash_reaches_owner](committed_squash_reaches_owner.md) is what remains.
- Test: the scenario of the same name
