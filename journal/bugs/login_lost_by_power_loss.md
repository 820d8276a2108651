# `cdg login` and three other set-up writes are not durable
- Status: open
- Scripts: `login_lost_by_power_loss`
- Finder: a model that tested disk faults
- Symptom: A power loss just after `cdg login` loses the login; three other setup writes also lack an fsync.
- Cause: No directory fsync follows the rename. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/login_lost_by_power_loss.py`, an expected failure
