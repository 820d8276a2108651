# A guest that joins with an outdated submodule reverts the owner's files there
- Status: fixed
- Kind: data loss
- Scripts: `join_with_stale_submodule_reverts_owner`
- Finder: a model that tested checkouts
- Symptom: After `git pull` without `git submodule update`, `cdg clone THREAD .` uploaded the difference between the submodule's commits as edits.
- Cause: Joining compared only the outermost `HEAD` with the thread's first commit.
- Fix: It also refuses a recorded submodule, at any depth, that is not at the commit which its parent names.
- Test: the scenario
