# After a redaction inside a large save, a copied store never synced again
- Status: fixed
- Scripts: `redaction_divides_large_save`
- Finder: a model that tested the clients
- Symptom: Every sync failed as `corrupt`: "a range divides a single save".
- Cause: A download acknowledges stored deltas only up to the first one that differs. The uploader then cut the run there, which is refused for a run of over 65,536 deltas.
- Fix: The uploader sends such a run whole, and the host drops the duplicates. This also repairs stores that are already in that state.
- Test: `crates/cdg/tests/rpc/large_saves.rs::a_partly_acknowledged_large_save_is_uploaded`
