# An append to a file that a power loss has emptied deletes its text
- Status: open
- Scripts: `append_to_emptied_file_deletes_text`
- Finder: a model that checked the fixes of checkouts
- Symptom: A hook recognized a file that a power loss had emptied. An append before the next sync deleted its 30 lines in a teammate's checkout; the history keeps them.
- Cause: `request_rewrite` leaves the file empty until the next sync, and keeps the old text as its base, so the save is recorded against that text. The fix of [the wider bug](unscanned_file_emptied_by_power_loss.md) left this trigger.
- Fix: none yet.
- Test: `tests/scenarios/disks/append_to_emptied_file_deletes_text.py`, an expected failure
