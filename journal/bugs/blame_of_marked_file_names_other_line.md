# Below conflict markers, blame answers for another line
- Status: fixed
- Scripts: `blame_of_marked_file_names_other_line`
- Finder: a model that tested checkouts
- Symptom: Below conflict markers, blame answers for another line.
- Cause: The line number on disk is applied to the text without markers.
- Fix: Blame and comment map the line on disk to the stored text by a line diff. They refuse a line that differs, also one that a filter rewrites in place.
- Test: `crates/cdg/tests/worktree/causes.rs::blame_maps_a_line_on_disk_to_the_stored_text`
