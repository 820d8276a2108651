# A tracked `.env.test` is recorded as removed
- Status: open
- Scripts: `tracked_env_file_recorded_as_removed`
- Finder: a model that tested the clients and checkouts
- Symptom: A tracked file such as `.env.test` is recorded as removed after `git mv`, or after a switch away and back.
- Cause: The removal drops the forced index entry, and a default ignore rule then excludes the returning file. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/tracked_env_file_recorded_as_removed.py`, an expected failure
