# Replacing the certificate authority stops the cluster
- Status: open
- Scripts: `new_authority_stops_cluster`
- Finder: a model that tested the operator's tools
- Symptom: The documented replacement of the certificate authority stops the cluster until the last node has restarted.
- Cause: `ca_file` is read only at start, so running nodes refuse the new certificate of a restarted one. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/new_authority_stops_cluster.py`, an expected failure
