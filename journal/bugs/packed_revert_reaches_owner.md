# A guest's committed revert reached the owner if its object was packed
- Status: open
- Scripts: `packed_revert_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: `git revert -n`, `git commit` and `git gc`, without hooks or a scan between them, deleted lines in the owner's checkout.
- Cause: A packed object has no time of its own, and an unknown time ruled a merge out.
- Fix: One attempt was undone. Letting the lines decide also took the deletion of a committed debug line for a revert, which moved guests off the branch (`packed_edit_detaches_guest`). After `git gc`, both leave the same objects and reflog.
- Test: the scenario of the same name, an expected failure
