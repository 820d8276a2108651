# A returning replica writes redacted text back to all nodes, where it stays and enters backups
- Status: open
- Scripts: `returning_replica_stores_secret_again`
- Finder: a model that tested the cluster under faults
- Symptom: An interrupted sync of a copied store writes redacted text back to all nodes, where it stays and enters backups.
- Cause: After a digest mismatch the client uploads before it applies the log's redaction, and the host commits each unfinished piece. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/returning_replica_stores_secret_again.py`, an expected failure
