# Returning to a git branch undoes a guest's deletions
- Status: fixed
- Scripts: `git_branch_return_undoes_deletions`
- Finder: a model that tested checkouts
- Symptom: Text that the owner had merged on another git branch was inserted again on `main`.
- Cause: The base returned to the version at which the directory had left.
- Fix: Each file's base also gets the deltas that both branches share, if the file has all of their changes.
- Test: `unrelated_files::returning_to_a_git_branch_keeps_a_guests_deletions`
