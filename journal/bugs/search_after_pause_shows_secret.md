# `cdg search` shows redacted text, through a former host that resumes from a pause
- Status: open
- Scripts: `search_after_pause_shows_secret`
- Finder: a model that tested the cluster under faults
- Symptom: `cdg search` shows redacted text, through a former host that resumes from a pause.
- Cause: `query_cluster` trusts the node's own belief that it leads, without confirming it with a quorum. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/search_after_pause_shows_secret.py`, an expected failure
