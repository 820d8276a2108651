# A guest's revert that is committed with an edit removes the owner's file
- Status: open
- Kind: data loss
- Known issue: If a guest's `git revert -n` removes a file outside an agent's call, and is committed with another edit before a scan and with a message that does not state the revert, the owner can lose the file too if git has packed the resulting tree; the history keeps it
- Advice: Run `cdg status` before the commit
- Scripts: `revert_with_other_edit_removes_owner_file`
- Finder: a model that checked fixes
- Symptom: If a guest's `git revert -n` removes a file outside an agent's call, and is committed with another edit before a scan, the owner loses the file too; the history keeps it.
- Cause: `list_replayed_removals` did not count a commit that also has edits as a revert, because `git rm` with an edit gives the same commit (`committed_removal_detaches_guest`).
- Fix: Partial. Such a commit counts if its message states the revert, or if git has stored the tree without the edit since the last scan, which `git rm` does not. A packed tree has only the time of its pack, which `git add` of a touched file sets too. That time therefore counts only if the removal and then the first replacement of the index followed it, and the commit came over 20 ms later. A later rename in the directory hides the time of the removal.
- Test: the scenario of the same name, an expected failure with `rename`
