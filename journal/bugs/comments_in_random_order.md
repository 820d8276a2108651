# Comments are listed in random order
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: Comments that were written with no edit between them are listed in random order, also by `cdg comment`.
- Cause: They are ordered by their random IDs. No fix has confirmed this.
- Fix: none yet.
- Test: none.
