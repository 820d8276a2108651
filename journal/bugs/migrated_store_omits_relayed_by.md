# A store of 0.1 that 0.2 or 0.3 has migrated omits `relayed_by`
- Status: fixed
- Scripts: `migrated_store_omits_relayed_by`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: The store shows no `relayed_by` for the deltas that it uploaded under 0.1, although a new store does.
- Cause: Those releases kept a download cursor past the deltas without an uploader, and only the migration from format 1 clears it. The fix of [the wider bug](upgrade_omits_relayed_by.md) left this trigger.
- Fix: The check has moved from the migration to the start of a sync: a store that has fewer deltas with an uploader than its cursor covers downloads the log again. Costs: that download, and one metadata key, which limits it to one time and which 0.3 ignores.
- Test: the scenario `migrated_store_omits_relayed_by`
