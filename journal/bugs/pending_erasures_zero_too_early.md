# `cdg_pending_erasures` is 0 on every node before a redaction's text has left the disks
- Status: open
- Scripts: `pending_erasures_zero_too_early`
- Finder: a model that tested the cluster under faults
- Symptom: `cdg_pending_erasures` is 0 on every node before a redaction's text has left the disks.
- Cause: The metric omits redactions whose background rewrite has not committed, and the rewrites of the index worker. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/pending_erasures_zero_too_early.py`, an expected failure
