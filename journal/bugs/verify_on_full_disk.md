# `cdg verify` exited 1 on a full disk although the history was intact
- Status: fixed
- Scripts: `verify_on_full_disk`
- Finder: a model that tested the clients
- Symptom: No report, and the status that means damaged history.
- Cause: A failure to save the rebuilt snapshots was fatal.
- Fix: It is a warning, as for every other cache write.
- Test: `crates/cdg/tests/rpc/full_disk.rs::verify_succeeds_without_space_for_snapshots`
