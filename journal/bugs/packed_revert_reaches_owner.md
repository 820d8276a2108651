# A guest's committed revert reached the owner if its object was packed
- Status: fixed
- Scripts: `packed_revert_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: `git revert -n`, `git commit` and `git gc`, without hooks or a scan between them, deleted lines in the owner's checkout.
- Cause: A packed object has no time of its own, and an unknown time ruled a merge out.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/packed_revert_reaches_owner.py`
