# In a later thread, `cdg revert` undoes another prompt's edit, or reports a false conflict, because it reads unmerged branches
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_reads_unmerged_branches`
- Finder: a model that tested checkouts
- Trigger: Plain use; with `cdg enable`, each conversation starts a thread. Default case: a subagent of prompt 1 edits a line in a worktree that is discarded; prompt 2 makes that edit in the checkout; commit; next thread; revert prompt 1. Other cases: prompt 1's line was changed in an unmerged fork, on an unmerged git branch, or by a dropped hold.
- Symptom: Default: prompt 2's edit is undone too, with exit status 0. Others: "a later edit has changed, moved or rewritten this text", exit status 1, although the line is unchanged.
- Expected: Only prompt 1's edits in these files are undone, as in its own thread.
- Cause: The edits and the later writes were read at the union of all branches of the earlier thread.
- Fix: Each file is read on the one branch whose content is closest to the current file. A tie goes to the branch of the prompt. See [the design](../revert-and-resume.md#which-edits-these-files-have).
- Test: the scenario
