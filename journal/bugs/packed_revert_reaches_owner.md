# A guest's committed revert reached the owner if its object was packed
- Status: fixed
- Scripts: none
- Finder: a model that tested checkouts
- Symptom: `git revert -n`, `git commit` and `git gc`, without hooks or a scan between them, deleted lines in the owner's checkout.
- Cause: A packed object has no time of its own, and an unknown time ruled a merge out.
- Fix: Only an object that is known to be stored after the file's write, or a call that commits and merges nothing, rules it out. The lines decide otherwise.
- Test: `owners::a_merge_that_is_committed_before_a_scan_leaves_the_other_checkout_unchanged`
