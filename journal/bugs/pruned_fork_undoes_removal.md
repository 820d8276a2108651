# A removal in a moved fork is undone after pruning
- Status: fixed
- Scripts: `pruned_fork_undoes_removal`
- Finder: a model that tested the operator's tools
- Symptom: A file that a person removed in a moved fork returned at its first sync after the thread was pruned.
- Cause: Pruning deleted the fork's recorder state with the store. Its base was then a guess, and a missing file under a guessed base was never a removal.
- Fix: Pruning keeps the state of each directory that is still on the thread, with the list of its own deltas. After the download, it continues as the same owner, and its file index is rebuilt from that base.
- Test: the scenario, and the pruning tests in `worktree/repository`
