# A `cdg fork` that fails on a full disk leaves its branch, and cannot be repeated
- Status: open
- Scripts: `failed_fork_cannot_be_repeated`
- Finder: a model that tested disk faults
- Symptom: A `cdg fork` that fails on a full disk leaves its branch, and cannot be repeated.
- Cause: The branch is committed before the directory is created, and an unused branch is not reused. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/failed_fork_cannot_be_repeated.py`, an expected failure
