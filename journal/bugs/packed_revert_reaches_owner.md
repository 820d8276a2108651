# A guest's committed revert reached the owner if its object was packed
- Status: open
- Kind: data loss
- Known issue: If a guest runs `git revert -n`, `git commit` with a message that does not state the revert, and `git gc` outside an agent's call and before a scan, the owner loses those lines too; the history keeps them
- Advice: Run `cdg status` before the commit
- Scripts: `packed_revert_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: `git revert -n`, `git commit` and `git gc`, without hooks or a scan between them, deleted lines in the owner's checkout.
- Cause: A packed object has no time of its own, and an unknown time ruled a merge out.
- Fix: Partial. For a packed object, the lines decide if a new commit's message starts with "revert" or has the text that git prepares. Letting them always decide took the deletion of a committed debug line for a revert, which moved guests off the branch (`packed_edit_detaches_guest`). With another message, both leave the same objects and reflog after `git gc`.
- Test: the scenario of the same name, an expected failure with `work`
