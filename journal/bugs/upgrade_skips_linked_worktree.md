# The upgrade from 0.1 skipped a linked worktree
- Status: fixed
- Scripts: `upgrade_skips_linked_worktree`
- Finder: a model that tested checkouts
- Symptom: Status said "all acknowledged", and `git worktree remove` deleted saved deltas.
- Cause: The migration started only in a directory that had format 1 state itself.
- Fix: Opening any directory of the repository migrates the state in every git directory, also that of a worktree which was moved or deleted without git. A renamed 0.1 fork cannot be found, and is migrated by its own next command.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_linked_worktree_is_migrated_from_a_checkout_without_state`
