# An edit of an adjacent line clears a conflict
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: An edit of the adjacent line removes a conflict from the list, with both sides still in the file.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
