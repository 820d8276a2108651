# After one failed fsync, later hooks exit 0 but their prompts are not durable
- Status: open
- Scripts: `prompt_lost_after_failed_fsync`
- Finder: a model that tested disk faults
- Symptom: After one failed fsync, later hooks exit 0 but their prompts are not durable.
- Cause: The failed frames of the SQLite log stay in the page cache as clean. Later hooks append after them, and after a restart the log ends at the gap. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/prompt_lost_after_failed_fsync.py`, an expected failure
