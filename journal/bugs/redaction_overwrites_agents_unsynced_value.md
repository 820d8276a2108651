# A redaction overwrites an agent's unsynced replacement of a secret
- Status: fixed
- Kind: data loss
- Scripts: `redaction_overwrites_agents_unsynced_value`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The new URL becomes `***R0tAtEd_pW55***`. docs/guides/secrets.md promises a quarantine, which only an edit by a person gets. It also occurs without c21be838.
- Cause: `load_recorded_file` (record/redactions/quarantine.rs) keeps only the remnants of edits by `self.author`, which an agent is not. From reading.
- Fix: A remnant is also protected if this directory wrote the delta of its edit, as for [a synced value](redaction_overwrites_agents_replacement.md).
- Test: the scenario
