# After the upgrade from 0.1, `cdg threads` lists every old thread with 0 B, and its creation as its last activity
- Status: open
- Scripts: `upgrade_lists_zero_thread_size`
- Finder: a model that tested the operator's tools
- Symptom: After the upgrade from 0.1, `cdg threads` lists every old thread with 0 B, and its creation as its last activity.
- Cause: A catalog record of version 1 decodes with size 0, and `migrate_entries` never rewrites it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_lists_zero_thread_size.py`, an expected failure
