# A forced recovery on nodes of 0.3 makes the cluster count as replaced
- Status: open
- Scripts: `forced_recovery_on_0_3_supersedes_cluster`
- Finder: a model that tested upgrades
- Symptom: After a restore by this release and a forced recovery on nodes of 0.3, `cdg backup` and upgraded stores refuse the only cluster.
- Cause: From reading: 0.3 has no `recovery_mask`, so the recovery overwrites the order of the timeline, and `is_superseded` ranks it lower.
- Fix: Not attempted.
- Test: the scenario `forced_recovery_on_0_3_supersedes_cluster`, an expected failure
