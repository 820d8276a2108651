# A conflict's side names another prompt
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: A conflict's side names a later prompt that edited the adjacent line; `cdg merge` prints the same.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
