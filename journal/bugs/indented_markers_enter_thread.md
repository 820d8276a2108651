# Indented conflict markers enter the thread
- Status: fixed
- Scripts: `indented_markers_enter_thread`
- Finder: a model that tested checkouts
- Symptom: After a formatter indented them, the markers and both sides were recorded.
- Cause: Markers were recognized only in column 1.
- Fix: Lines are compared after trimming both ends.
- Test: `markers::an_underline_is_text_and_an_indented_marker_is_not`
