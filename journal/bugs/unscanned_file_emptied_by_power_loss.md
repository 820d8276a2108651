# A file that a power loss empties before a scan is recorded as empty
- Status: open
- Scripts: `unscanned_file_emptied_by_power_loss`
- Finder: a model that reviewed the fixed bugs
- Symptom: If a power loss empties a file that was rewritten after the last scan, its text is deleted in every checkout; the history keeps it.
- Cause: No scan has fsynced the new file, and the next one treats the empty file as an edit. The fix of [power_loss_recorded_as_edit](power_loss_recorded_as_edit.md) left this case.
- Fix: none attempted.
- Test: `tests/scenarios/disks/unscanned_file_emptied_by_power_loss.py`, an expected failure
