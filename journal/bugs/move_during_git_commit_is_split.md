# A move during `git commit` is split
- Status: fixed
- Scripts: `move_during_git_commit_is_split`
- Finder: a model that tested the clients and checkouts
- Symptom: While git's index is locked, a move is recorded as a copy and a removal, so edits and comments do not follow it.
- Cause: The scan postponed removals while the index was locked, but recorded creations.
- Fix: Git fills `index.lock` after its last change of a file. A removal after that, or 2 s later, is therefore recorded at once. Otherwise the new path of an unchanged file waits together with its removal.
- Test: the scenario of the same name
- Scenario: keep
