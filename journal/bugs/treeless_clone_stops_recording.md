# In a treeless clone, one edit and `git add` stop all recording and sync
- Status: open
- Scripts: `treeless_clone_stops_recording`
- Finder: a model that tested git and operating system settings
- Symptom: In a treeless clone, one edit and `git add` stop all recording and sync.
- Cause: `list_recent_objects` runs `git diff-tree` without lazy fetches, and its error fails every scan. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/treeless_clone_stops_recording.py`, an expected failure
