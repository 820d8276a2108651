# A thread name that 0.1 never synced is not checked after the upgrade
- Status: open
- Scripts: `upgrade_keeps_two_owners`
- Finder: a model that tested the documented limits
- Symptom: Two checkouts that started one thread name under 0.1, and first sync after the upgrade, both own one mixed thread.
- Cause: The migration registers every thread as claimed, and every directory as an owner. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/upgrade_keeps_two_owners.py`, an expected failure
