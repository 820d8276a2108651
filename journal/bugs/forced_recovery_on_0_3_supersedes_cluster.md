# A forced recovery on nodes of 0.3 makes the cluster count as replaced
- Status: fixed
- Scripts: `forced_recovery_on_0_3_supersedes_cluster`
- Finder: a model that tested upgrades
- Symptom: After a restore by this release and a forced recovery on nodes of 0.3, `cdg backup` and upgraded stores refuse the only cluster.
- Cause: 0.3 has no `recovery_mask`, so the recovery overwrote the rank of the timeline, and `is_superseded` ranked it lower.
- Fix: An upgraded node takes the rank from its `restore_id`. Clients no longer derive it for running nodes of 0.3, which are [not supported](../cluster-version.md).
- Test: the scenario `forced_recovery_on_0_3_supersedes_cluster`
- Scenario: keep
- Review: by a model that did not write it: the recovery still runs on nodes of 0.3, and the assertions are unchanged. Only the unsupported pairing of current clients with those nodes has gone.
