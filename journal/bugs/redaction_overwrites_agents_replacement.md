# A redaction overwrites an agent's synced replacement of an imported secret
- Status: open
- Kind: data loss
- Summary: If two threads replaced different parts of a committed secret, its redaction writes placeholders into an agent's new value, also on disk
- Known issue: If two threads have replaced different parts of a committed secret, its redaction writes placeholders into each new value that an agent wrote, also in the redacting directory
- Advice: Commit the new value first, and restore it with git
- Scripts: `redaction_overwrites_agents_replacement`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The new URL becomes `***R0tAtEd_pW55***` on disk and in the thread. No file is quarantined, although the command says that the checkout keeps the value. The build from before c21be838 keeps the redacting directory intact, and erases only the old password in the other.
- Cause: c21be838 erases the whole copy, and relies on a quarantine. `load_recorded_file` (record/redactions/quarantine.rs) keeps only the remnants of edits by `self.author`, which an agent is not. From reading.
- Fix: None yet. Count the edits of the directory's agents too. [An unsynced value](redaction_overwrites_agents_unsynced_value.md) has the same cause.
- Test: the scenario, an expected failure
