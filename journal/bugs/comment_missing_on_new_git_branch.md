# A comment disappeared after `git checkout -b`
- Status: fixed
- Scripts: `comment_missing_on_new_git_branch`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg comment` listed nothing on the new git branch.
- Cause: The new branch forks from the directory's base, which got a comment only at the next checkout.
- Fix: `cdg comment` adds the comment to the base, unless that would change a file.
- Test: `crates/cdg/tests/worktree/owners.rs::a_comment_stays_listed_on_a_new_git_branch`
