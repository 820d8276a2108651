# Pruning deleted a store that another process had open
- Status: fixed
- Scripts: `prune_deletes_open_store`
- Finder: a model that tested the clients
- Symptom: That process kept confirming saves that were nowhere.
- Cause: Pruning did not test the lock that every open store holds, and a writer never checked that its log still had a name.
- Fix: Pruning holds that lock exclusively from its count of unacknowledged deltas to the removal, and skips an open store. A commit to a deleted, moved or replaced store fails as `storage`.
- Test: `crates/cdg/tests/worktree/syncing.rs::prune_keeps_a_store_that_another_process_has_open`, `crates/cdg-client/tests/store/links.rs::a_deleted_or_replaced_store_refuses_saves`
