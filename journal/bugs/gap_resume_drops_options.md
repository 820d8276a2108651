# Resuming after `NotificationGapError` dropped the subscription's `branch` and `unit`
- Status: fixed
- Scripts: `gap_resume_drops_options`
- Finder: a model that tested the clients
- Symptom: The next change led to the head of `main` in scalar offsets, which corrupted a mirror.
- Cause: `subscribe(since=...)` sent only its own arguments.
- Fix: After a gap, it inherits the options that it omits from the previous subscription.
- Test: `clients/python/tests/test_session_state.py::test_a_subscription_keeps_its_branch_and_unit_after_a_gap`
