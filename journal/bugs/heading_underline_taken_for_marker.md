# A heading's underline is taken for a conflict marker
- Status: fixed
- Scripts: `heading_underline_taken_for_marker`
- Finder: a model that tested the merge engine
- Symptom: A `=======` line outside the blocks was not recorded, and then left the disk.
- Cause: Every line that equals the separator was dropped.
- Fix: A separator is a marker only inside a block, or as the nearest one to a lone opening or closing marker.
- Test: `markers::an_underline_is_text_and_an_indented_marker_is_not`
