# A node that started with a wrong clock never erases later copies of a secret, even after the clock is corrected
- Status: open
- Scripts: `fingerprint_uses_start_clock`
- Finder: a model that tested the cluster under faults
- Symptom: A node that started with its clock over 90 days behind never erases later copies of a secret.
- Cause: A fingerprint's expiry uses the clock at start plus the monotonic time, but the scan compares it with the real clock. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/fingerprint_uses_start_clock.py`, an expected failure
