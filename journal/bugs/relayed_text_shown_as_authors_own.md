# Text that bob appends to alice's prompt is shown as alice's own, not as relayed
- Status: open
- Scripts: `relayed_text_shown_as_authors_own`
- Finder: a model that tested the cluster under faults
- Symptom: Text that one user appends to another's prompt is shown as the author's own, not as relayed.
- Cause: Only the uploader of the delta that created a message is looked up. RPC comments and conflict sides have no lookup. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/relayed_text_shown_as_authors_own.py`, an expected failure
