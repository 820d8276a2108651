# A stash around a fork makes its merge delete every file
- Status: fixed
- Scripts: `git_stash_empties_inner_fork`
- Finder: a model that tested checkouts
- Symptom: `git stash -u` emptied a fork inside the checkout, and `cdg merge` applied the removals.
- Cause: They were ordinary edits of the fork.
- Fix: In a fork or clone inside a git checkout, the removal of all files that are not ignored is not recorded. Refusing such forks would break existing use, and an exclude rule would outlive the fork.
- Test: `unrelated_files::a_stash_around_a_fork_is_not_an_edit_of_the_fork`
