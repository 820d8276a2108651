# After `capture.sqlite` is deleted beside a watcher, later shell calls lose their commands
- Status: open
- Scripts: `deleted_spool_beside_watcher`
- Finder: a model that tested the links from edits to prompts
- Symptom: After `capture.sqlite` is deleted beside a watcher, later shell calls lose their commands.
- Cause: The watcher probably keeps the deleted database open, and so reads an empty input for each open call.
- Fix: none yet.
- Test: `tests/scenarios/links/deleted_spool_beside_watcher.py`, an expected failure
