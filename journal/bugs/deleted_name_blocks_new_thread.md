# A thread with the name of a deleted one is never uploaded
- Status: open
- Scripts: `deleted_name_blocks_new_thread`
- Finder: a model that tested the operator's tools
- Symptom: A new thread with the name of a deleted one can never be uploaded.
- Cause: `claim_name` returns the error of its probe instead of selecting a free name. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/deleted_name_blocks_new_thread.py`, an expected failure
