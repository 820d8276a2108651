# An append to a file that a power loss has emptied deletes its text
- Status: fixed
- Scripts: `append_to_emptied_file_deletes_text`
- Finder: a model that checked the fixes of checkouts
- Symptom: A hook recognized a file that a power loss had emptied. After an append before the next sync, a teammate's file had only the appended line; its 30 lines were at `PATH~ID`, as a conflict.
- Cause: Hooks only spool, so the file stayed empty until the next sync, and the agent's save became a second file at its path.
- Fix: The gate holds each deletion that the first scan after a restart finds, and each one in a file that is still to be written again ([holds](../holds.md)).
- Test: `tests/scenarios/disks/append_to_emptied_file_deletes_text.py`
