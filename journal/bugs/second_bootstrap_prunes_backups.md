# After a second `cdg cluster bootstrap`, backups of the empty cluster prune every real generation
- Status: open
- Kind: data loss
- Known issue: After a second `cdg cluster bootstrap`, backups of the empty cluster prune every real generation
- Scripts: `second_bootstrap_prunes_backups`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. Every volume is lost, the bootstrap runs again although the guide warns of that, and the nightly backup continues.
- Symptom: Seven runs succeed without a warning. The oldest remaining generation has no thread.
- Expected: The run fails, as against any other cluster, or the bootstrap is refused.
- Cause: crates/cdg-server/src/bootstrap.rs:57 gives the new history the same cluster ID and timeline, so crates/cdg-server/src/backup/ownership.rs:38 accepts it. The run does see that its feed cursors are unknown. Read.
- Elsewhere: `second_bootstrap_deletes_objects`.
- Fix: None yet.
- Test: the scenario, an expected failure
