# Blame of a file whose clean filter removes lines gives another line's prompt
- Status: fixed
- Scripts: `blame_of_filtered_file_names_other_line`
- Finder: a model that tested git and operating system settings
- Symptom: Blame of a file whose clean filter removes lines gives another line's prompt.
- Cause: The position on disk is applied to the stored form without a mapping.
- Fix: Blame and comment map the line on disk to the stored text by a line diff. They refuse a line that differs, also one that a filter rewrites in place.
- Test: `crates/cdg/tests/worktree/causes.rs::blame_maps_a_line_on_disk_to_the_stored_text`
