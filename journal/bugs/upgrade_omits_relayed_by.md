# A store of 0.1 never shows `relayed_by` for the deltas that it uploaded, although every other replica does
- Status: open
- Scripts: `upgrade_omits_relayed_by`
- Finder: a model that tested the operator's tools
- Symptom: A store of 0.1 never shows `relayed_by` for the deltas that it uploaded, although every other replica does.
- Cause: The migration computes a cursor that matches the log, so the uploaders of the store's own deltas are never downloaded. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_omits_relayed_by.py`, an expected failure
