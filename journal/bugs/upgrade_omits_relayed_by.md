# A store of 0.1 never shows `relayed_by` for the deltas that it uploaded, although every other replica does
- Status: fixed
- Scripts: `upgrade_omits_relayed_by`
- Finder: a model that tested the operator's tools
- Symptom: A store of 0.1 never shows `relayed_by` for the deltas that it uploaded, although every other replica does.
- Cause: Release 0.1 recorded no uploader for a store's own uploads, and the migration computed a cursor that matched the log, so they were never downloaded.
- Fix: The migration clears the download cursor if an acknowledged delta lacks its uploader. Cost: such a store downloads its thread once more. A store that 0.2 or 0.3 had migrated kept the gap. Fixed later: [`migrated_store_omits_relayed_by`](migrated_store_omits_relayed_by.md).
- Test: the scenario `upgrade_omits_relayed_by`
- Scenario: keep
