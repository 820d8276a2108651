# A redaction ends the retention of every displaced file
- Status: fixed
- Scripts: `redaction_drops_late_write`
- Finder: a model that followed up leads
- Symptom: A late write to a replaced file without redacted text was lost.
- Cause: Every batch of the journal expired.
- Fix: Only a displaced file that differs from its version after the redaction expires. That includes files that git converts.
- Test: `unrelated_files::a_redaction_fills_no_sparse_checkout_and_drops_no_late_write`
