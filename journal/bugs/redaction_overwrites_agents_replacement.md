# A redaction overwrites an agent's synced replacement of an imported secret
- Status: fixed
- Kind: data loss
- Scripts: `redaction_overwrites_agents_replacement`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The new URL becomes `***R0tAtEd_pW55***` on disk and in the thread. No file is quarantined, although the command says that the checkout keeps the value. The build from before c21be838 keeps the redacting directory intact, and erases only the old password in the other.
- Cause: c21be838 erases the whole copy, and relies on a quarantine. `load_recorded_file` (record/redactions/quarantine.rs) keeps only the remnants of edits by `self.author`, which an agent is not. From reading.
- Fix: A remnant is protected if the user made its edit, or if this directory wrote that delta, for any author. [An unsynced value](redaction_overwrites_agents_unsynced_value.md) has the same cause. A copy of the directory has another identity, so it protects only the edits of its user.
- Test: the scenario
