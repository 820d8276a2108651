# The view shifts while a character is selected
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: While a character is selected, lines that are inserted above it shift the view.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
