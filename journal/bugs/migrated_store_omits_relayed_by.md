# A store of 0.1 that 0.2 or 0.3 has migrated omits `relayed_by`
- Status: open
- Scripts: `migrated_store_omits_relayed_by`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: The store shows no `relayed_by` for the deltas that it uploaded under 0.1, although a new store does.
- Cause: Those releases kept a download cursor past the deltas without an uploader, and only the migration from format 1 clears it. The fix of [the wider bug](upgrade_omits_relayed_by.md) left this trigger.
- Fix: none yet.
- Test: `tests/scenarios/operations/migrated_store_omits_relayed_by.py`, an expected failure
