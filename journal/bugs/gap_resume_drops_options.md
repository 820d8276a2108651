# The documented resume after `NotificationGapError` drops the subscription's `branch` and `unit`
- Status: open
- Scripts: `gap_resume_drops_options`
- Finder: a model that tested the local store and the clients
- Symptom: The documented resume after `NotificationGapError` drops the subscription's `branch` and `unit`.
- Cause: A resumed subscription takes only its version from the previous one. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/gap_resume_drops_options.py`, an expected failure
