# In a git-annex repository, cdg hangs after an edit of any file
- Status: open
- Scripts: `filter_hangs_without_flush`
- Finder: a model that tested git and operating system settings
- Symptom: In a git-annex repository, cdg hangs after an edit of any file.
- Cause: The filter's own git commands inherit `GIT_FLUSH=0`, and never flush their answers. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/filter_hangs_without_flush.py`, an expected failure
