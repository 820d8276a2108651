# A resumed checkout is a guest on its own branch: `git stash` detaches it, and the teammate's merge omits the later edits
- Status: fixed
- Kind: wrong answers
- Scripts: `resumed_checkout_leaves_own_branch`
- Finder: a model that tested checkouts
- Trigger: `cdg resume THREAD . -b continued` in a git clone. The agent edits, runs `git stash` and `git stash pop`, and edits again. The teammate runs `cdg merge continued`.
- Symptom: `cdg status` says "as a guest" from the start. At git's first change it moves to `continued-ID`. The merge prints "Merged continued.", exits 0 without a warning, and lacks the second edit. Only the teammate's `cdg status` lists the new branch.
- Expected: The checkout stays on `continued`, and the merge brings both edits.
- Cause: `cdg resume` entered the new branch by a switch, which makes no owner.
- Fix: The new branch is created first, and the directory joins it as its owner, before any scan ([decision](../thread-boundary.md)).
- Test: the scenario
