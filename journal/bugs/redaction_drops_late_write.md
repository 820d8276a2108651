# Any redaction ends the 10 s retention of all files that the same sync replaces
- Status: open
- Scripts: `redaction_drops_late_write`
- Finder: a model that tested the documented limits
- Symptom: A late write to a file that a sync has replaced is lost if that sync also brings any redaction.
- Cause: A redaction ends the 10 s retention of every batch in the journal, whether or not its files held redacted text. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/redaction_drops_late_write.py`, an expected failure
