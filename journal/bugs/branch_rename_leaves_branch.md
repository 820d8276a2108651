# `git branch -m` moved a checkout off its branch
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: After `git branch -m`, the edits of an owner or guest no longer reached the other checkouts.
- Cause: Every change of the git branch's name counted as a switch, and the rename's reflog entries as a reset.
- Fix: The reflog of the new git branch names its former names. One that no branch has any more is the same git branch. A branch without a reflog, such as one without commits, still counts as another.
- Test: `owners::a_checkout_stays_on_its_branch_when_git_renames_the_git_branch`
