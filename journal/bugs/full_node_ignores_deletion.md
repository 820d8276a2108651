# A full node never applies a thread deletion: it stays full, and keeps the text with `cdg_pending_erasures` 0
- Status: open
- Scripts: `full_node_ignores_deletion`
- Finder: a model that tested the cluster under faults
- Symptom: A full node never applies a thread deletion: it stays full, and keeps the text with `cdg_pending_erasures` 0.
- Cause: A node that must preserve disk space drops every entry with a payload, deletions and redactions included. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/full_node_ignores_deletion.py`, an expected failure
