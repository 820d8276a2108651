# Text that bob appends to alice's prompt is shown as alice's own, not as relayed
- Status: fixed
- Scripts: `relayed_text_shown_as_authors_own`
- Finder: a model that tested the cluster under faults
- Symptom: Text that one user appends to another's prompt is shown as the author's own, not as relayed.
- Cause: Only the uploader of the delta that created a message was looked up. RPC comments and conflict sides had no lookup.
- Fix: `relayed_by` of a message covers the uploaders of its chunks, in RPC, commands, the viewer and the index. Comments and conflict sides have the field. It names one user, so a second user who extended the same message is not shown.
- Test: `tests/scenarios/cluster/relayed_text_shown_as_authors_own.py`
- Scenario: keep
