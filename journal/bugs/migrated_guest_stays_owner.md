# A guest of 0.1 that 0.2 or 0.3 has migrated stays an owner
- Status: fixed
- Scripts: `migrated_guest_stays_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: The guest's `git stash` moved the owner off `main`, and removed the owner's line from a clone.
- Cause: Those releases made every migrated directory an owner, and only the migration from format 1 has the corrected rule. The fix of [the wider bug](upgraded_guest_becomes_owner.md) left this trigger.
- Fix: Those releases moved the configuration of format 1 with its time, so the rule of the migration now also applies before each recording. Cost: as for the wider bug.
- Test: `tests/scenarios/general/migrated_guest_stays_owner.py`
