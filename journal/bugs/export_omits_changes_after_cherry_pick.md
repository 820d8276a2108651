# After a cherry-pick of one export, the next export omitted all earlier changes
- Status: fixed
- Scripts: `export_omits_changes_after_cherry_pick`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg export git` made an empty commit on a branch that lacked the first export's file.
- Cause: A `Cdg-Version` trailer was trusted to mean that the commit's history has all of that version.
- Fix: An export that continues others also has the trailer `Cdg-Previous-Version`. If the history lacks that version, and the commit neither has its changes nor adds any of them as a squash does, the commit does not count as an export. Exports by 0.3 and earlier lack the trailer, and are still trusted. The first version of this rule also undid a rebase that dropped an export, so a commit is now trusted while the branch in its `Cdg-Branch` trailer contains it. Cost: after that branch is deleted, such a rebase looks like a cherry-pick.
- Test: `crates/cdg/tests/worktree/exports.rs::an_export_adds_what_a_cherry_pick_of_later_exports_lacks`
