# Replacing the certificate authority stops the cluster
- Status: fixed
- Scripts: `new_authority_stops_cluster`
- Finder: a model that tested the operator's tools
- Symptom: The documented replacement of the certificate authority stops the cluster until the last node has restarted.
- Cause: `ca_file` was read only at start, so running nodes refused the new certificate of a restarted one. So did the clients inside a node.
- Fix: Nodes and clients share one verifier, which reads the file again before it refuses a chain. Cost: one read of that file for each refused certificate.
- Test: the scenario `new_authority_stops_cluster`
- Scenario: keep
