# In a later thread, `cdg revert` undoes another prompt's edit, or reports a false conflict, because it reads unmerged branches
- Status: open
- Kind: wrong answers
- Known issue: In a later thread, `cdg revert` undoes another prompt's edit, or reports a false conflict, because it reads unmerged branches
- Scripts: `revert_reads_unmerged_branches`
- Finder: a model that tested checkouts
- Trigger: Plain use; with `cdg enable`, each conversation starts a thread. Default case: a subagent of prompt 1 edits a line in a worktree that is discarded; prompt 2 makes that edit in the checkout; commit; next thread; revert prompt 1. Other cases: prompt 1's line was changed in an unmerged fork, on an unmerged git branch, or by a dropped hold.
- Symptom: Default: prompt 2's edit is undone too, with exit status 0. Others: "a later edit has changed, moved or rewritten this text", exit status 1, although the line is unchanged.
- Expected: Only prompt 1's edits in these files are undone, as in its own thread.
- Cause: crates/cdg/src/worktree/revert.rs:65 reads the frontier of all branches, and revert/later_writes.rs:234 takes the last write on any. Read only.
- Elsewhere: none checked.
- Fix: None yet.
- Test: the scenario, an expected failure
