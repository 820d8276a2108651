# A process that was paused during a format 1 migration blocked all others on the store
- Status: fixed
- Scripts: `paused_migration_blocks_store`
- Finder: a model that tested the clients
- Symptom: Every other open waited without a limit.
- Cause: The migration held an exclusive `flock`.
- Fix: It holds a lease. Each attempt has its own directory, and the first to link its log wins. A pause inside the one SQLite commit that shuts out format 1 writers still makes other opens fail after 30 s.
- Test: `crates/cdg/tests/rpc/migration.rs::another_process_finishes_a_paused_migration`
