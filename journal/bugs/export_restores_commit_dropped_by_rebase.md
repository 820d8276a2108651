# After `git branch -m`, `cdg export git` commits again an export that a rebase had dropped
- Status: open
- Kind: wrong answers
- Known issue: After `git branch -m`, `cdg export git` commits again an export that a rebase had dropped
- Advice: Read the exported commit after you rename its branch
- Scripts: `export_restores_commit_dropped_by_rebase`
- Finder: a model that tested checkouts
- Trigger: Export three times to one git branch. Drop the first export by a rebase. Rename the branch, and export to it again.
- Symptom: It also adds the dropped `debug.py`.
- Expected: The new commit adds only `fourth.py`.
- Cause: crates/cdg-worktree/src/export/commits.rs:230 resolves the `Cdg-Branch` trailer by name. After a rename it finds no branch, and takes the rebase for a cherry-pick. Read only.
- Elsewhere: journal/bugs/export_omits_changes_after_cherry_pick.md states the same for a deleted branch.
- Fix: None yet.
- Test: the scenario, an expected failure
