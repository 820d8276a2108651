# A resumed checkout is a guest on its own branch: `git stash` detaches it, and the teammate's merge omits the later edits
- Status: open
- Kind: wrong answers
- Known issue: A resumed checkout is a guest on its own branch: `git stash` detaches it, and the teammate's merge omits the later edits
- Scripts: `resumed_checkout_leaves_own_branch`
- Finder: a model that tested checkouts
- Trigger: `cdg resume THREAD . -b continued` in a git clone. The agent edits, runs `git stash` and `git stash pop`, and edits again. The teammate runs `cdg merge continued`.
- Symptom: `cdg status` says "as a guest" from the start. At git's first change it moves to `continued-ID`. The merge prints "Merged continued.", exits 0 without a warning, and lacks the second edit. Only the teammate's `cdg status` lists the new branch.
- Expected: The checkout stays on `continued`, and the merge brings both edits.
- Cause: crates/cdg-worktree/src/handover.rs:84 creates the branch and enters it by `switch_branch`, which passes `is_owner = false` (record/branches.rs:403). Read only.
- Elsewhere: merging.rs:109 warns only of branches that are named after a git branch.
- Fix: None yet.
- Test: the scenario, an expected failure
