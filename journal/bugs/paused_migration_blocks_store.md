# A process that is paused during a format 1 migration blocks all others on the store
- Status: open
- Scripts: `paused_migration_blocks_store`
- Finder: a model that tested the local store and the clients
- Symptom: A process that is paused during a format 1 migration blocks all others on the store.
- Cause: The migration takes a blocking `flock` without a lease. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/paused_migration_blocks_store.py`, an expected failure
