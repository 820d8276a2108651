# A redaction overwrites an agent's unsynced replacement of a secret
- Status: open
- Kind: data loss
- Summary: A teammate's redaction writes placeholders into the rest of a value in which an agent has replaced a part, without a quarantine
- Known issue: If an agent has replaced a part of a secret, and a teammate redacts it before that edit is synced, the rest of the new value gets placeholders on disk
- Advice: Run `cdg sync` before the redaction
- Scripts: `redaction_overwrites_agents_unsynced_value`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The new URL becomes `***R0tAtEd_pW55***`. docs/guides/secrets.md promises a quarantine, which only an edit by a person gets. It also occurs without c21be838.
- Cause: `load_recorded_file` (record/redactions/quarantine.rs) keeps only the remnants of edits by `self.author`, which an agent is not. From reading.
- Fix: None yet. Count the edits of the directory's agents too.
- Test: the scenario, an expected failure
