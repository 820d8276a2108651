# A forced recovery on nodes of 0.3 makes the cluster count as replaced
- Status: fixed
- Scripts: `forced_recovery_on_0_3_supersedes_cluster`
- Finder: a model that tested upgrades
- Symptom: After a restore by this release and a forced recovery on nodes of 0.3, `cdg backup` and upgraded stores refuse the only cluster.
- Cause: 0.3 has no `recovery_mask`, so the recovery overwrote the rank of the timeline, and `is_superseded` ranked it lower.
- Fix: The rank is taken from the `restore_id` in the node's status, which gives the timeline that the node reports after its upgrade. A backup has that status. A store asks for it after it has refused a node as superseded. Cost: until the nodes are upgraded, each process needs a second attempt for its first sync.
- Test: the scenario `forced_recovery_on_0_3_supersedes_cluster`
- Scenario: keep
