# A removal in a moved fork is undone after pruning
- Status: open
- Kind: wrong answers
- Known issue: If a thread is pruned while its fork has moved, a file that a person removes there before the next command returns
- Advice: Remove it again
- Scripts: `pruned_fork_undoes_removal`
- Finder: a model that tested the operator's tools
- Symptom: A file that a person removed in a moved fork returned at its first sync after the thread was pruned.
- Cause: By reading: pruning drops the fork's index, so its base is a guess, and a missing file under a guessed base is never a removal.
- Fix: None attempted. That rule keeps a partial copy from deleting files elsewhere.
- Test: the scenario `pruned_fork_undoes_removal`, an expected failure
