# Concurrent writes of an LFS file replace it on disk with a garbled pointer
- Status: open
- Scripts: `concurrent_lfs_edits_destroy_file`
- Finder: a model that tested git and operating system settings
- Symptom: Concurrent writes of an LFS file replace it on disk with a garbled pointer.
- Cause: The pointer is UTF-8, so it is merged as text, and the smudge filter passes the invalid result through. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/concurrent_lfs_edits_destroy_file.py`, an expected failure
