# `cdg status` says "all acknowledged" while a fork has an edit that `cdg sync` would upload
- Status: open
- Scripts: `status_ignores_unscanned_fork`
- Finder: a model that tested the documented limits
- Symptom: `cdg status` says "all acknowledged" while a fork has an edit that `cdg sync` would upload.
- Cause: Status scans only its own directory. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/status_ignores_unscanned_fork.py`, an expected failure
