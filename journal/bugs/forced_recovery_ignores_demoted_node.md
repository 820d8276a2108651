# A forced recovery does not count a demoted node
- Status: open
- Kind: crashes and hangs
- Known issue: If a machine is lost after another node has been down for about 10 s, `cdg cluster force-recover` fails even after that node returns
- Advice: [Replace](../../docs/operations.md#changing-the-cluster) the lost machine
- Scripts: `forced_recovery_ignores_demoted_node`
- Finder: a model that tested the operator's tools
- Symptom: If a machine is lost while another node is demoted, `force-recover` exits 1 although two of three nodes run.
- Cause: A forced recovery needs a majority of the voters, and only one of the two voters is left.
- Fix: None attempted in the replication protocol: it needs a replica set that no quorum has committed. Replacing the lost node now ends the outage without loss, and the error says so.
- Test: the scenario `forced_recovery_ignores_demoted_node`, an expected failure
