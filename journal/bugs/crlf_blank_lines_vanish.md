# Blank lines of a CRLF file vanish
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: Blank lines of a CRLF file have no height, and line numbers overlap.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
