# `git rebase --abort` or `git stash pop` restores a received edit, which is then held and missing from the branch
- Status: open
- Kind: other
- Known issue: `git rebase --abort` or `git stash pop` restores a received edit, which is then held and missing from the branch
- Scripts: `aborted_rebase_is_held`
- Finder: a model that tested checkouts
- Trigger: Plain use, with a scan after each git command. Default: merge a fork twice, committing each; `git rebase` conflicts in the first commit; abort. `stash`: a guest stashes the owner's edit, pulls a change of that file, and pops.
- Symptom: A hold says "restores content that another directory deleted", which is false. The disk has the edit, but `HEAD` lacks it, and `cdg merge fork` says "Already up to date". Forks and exports use `HEAD`.
- Expected: No hold. The command restores the received edit, and undoes none.
- Cause: not confirmed. Probably crates/cdg-worktree/src/record/provenance.rs:122 protects git's temporary return to the old text, and the exemption at record/holds/gate.rs:294 does not apply.
- Elsewhere: `git merge --abort` and `git reset --hard` gave no hold.
- Fix: None yet.
- Test: the scenario, an expected failure
