# An interrupted `cdg init`, when repeated, takes its own leftover for an unrelated thread and uses another name
- Status: open
- Scripts: `repeated_init_changes_thread_name`
- Finder: a model that tested disk faults
- Symptom: An interrupted `cdg init`, when repeated, takes its own leftover for an unrelated thread and uses another name.
- Cause: `select_thread` reuses a local thread only if it was joined or has an import, and the empty leftover has neither. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/repeated_init_changes_thread_name.py`, an expected failure
