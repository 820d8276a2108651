# After the upgrade from 0.1, the owner's `git stash` removes a guest's own edits from the guest's disk
- Status: open
- Scripts: `upgrade_guest_follows_owner_stash`
- Finder: a model that tested the operator's tools
- Symptom: After the upgrade from 0.1, the owner's `git stash` removes a guest's own edits from the guest's disk.
- Cause: `BranchState.has_edits` is false after the migration, and only a new edit sets it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_guest_follows_owner_stash.py`, an expected failure
