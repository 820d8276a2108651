# `git rebase --abort` or `git stash pop` restores a received edit, which is then held and missing from the branch
- Status: open
- Kind: other
- Known issue: `git rebase --abort` or `git stash pop` restores a received edit, which is then held and missing from the branch
- Scripts: `aborted_rebase_is_held`
- Finder: a model that tested checkouts
- Trigger: Plain use, with a scan after each git command. Default: merge a fork twice, committing each; `git rebase` conflicts in the first commit; abort. `stash`: a guest stashes the owner's edit, pulls a change of that file, and pops.
- Symptom: A hold says "restores content that another directory deleted", which is false. The disk has the edit, but `HEAD` lacks it, and `cdg merge fork` says "Already up to date". Forks and exports use `HEAD`.
- Expected: No hold. The command restores the received edit, and undoes none.
- Cause: The edit doubles a word, `19` to `1919`. Git writes `19` again beside its tombstone, and the two together spell `1919`, so the gate takes the restoration for the return of the tombstone. With `2718` instead, both cases pass.
- Elsewhere: `git merge --abort` and `git reset --hard` gave no hold.
- Fix: None yet. Exempting a word that was received and only deleted locally satisfies `restores_tombstone`, but `find_reversals` then holds the change for the same reason. That rule is the last defense against stale saves, and the gate cannot tell that the visible `19` is newer than the tombstone. It would need the origins of git's text.
- Test: the scenario, an expected failure
