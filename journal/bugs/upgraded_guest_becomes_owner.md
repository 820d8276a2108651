# After the upgrade from 0.1, every guest was an owner
- Status: fixed
- Scripts: `upgraded_guest_becomes_owner`
- Finder: a model that tested the operator's tools
- Symptom: A guest's `git stash` removed the owner's work from `main`, and its pending `chmod` was recorded as git's change.
- Cause: Format 1 does not store who created a branch, so the migration made every directory an owner. Its git state has no time, so every changed file counted as replaced.
- Fix: A migrated directory owns its branch if it is a fork, or if its configuration file is older than every import. A change of mode alone is git's only if git's index has that mode. Cost: an owner whose state was copied without its times becomes a guest. A guest stays an owner if the thread has no import, or if its clock was behind by more than the thread's age when it joined. Fixed later: [`migrated_guest_stays_owner`](migrated_guest_stays_owner.md).
- Test: `tests/scenarios/general/upgraded_guest_becomes_owner.py`
- Scenario: keep
