# After a second bootstrap, each original volume that is attached again erases its data
- Status: open
- Kind: data loss
- Known issue: After a second bootstrap, each original volume that is attached again erases its data
- Scripts: `second_bootstrap_erases_first_volumes`
- Finder: a model that tested the operator's tools
- Trigger: An operator's mistake. The pods get empty volumes, as after a changed claim name, and `cdg cluster bootstrap` runs again, which the guide advises against but the command accepts. The intact original volumes are then attached again, one pod at a time.
- Symptom: Each pod erases its shards, copies the empty cluster and becomes ready. Afterwards no volume has the acknowledged message.
- Expected: A pod refuses that volume, or at least keeps its data.
- Cause: crates/cdg-server/src/bootstrap.rs:57 reuses the secret's cluster and restore IDs, so provision.rs:442 accepts the volume. Each bootstrap gives a different timeline (confirmed), so crates/cdg-replication/src/group/divergence.rs:87 takes the original for a replaced forced recovery, and discards it without a copy (read).
- Elsewhere: `second_bootstrap_prunes_backups`.
- Fix: None yet.
- Test: the scenario, an expected failure
