# The conversation stops following
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: After a quorum is lost for 40 s, or with messages of 2.7 MB, the conversation stays behind under "Live".
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
