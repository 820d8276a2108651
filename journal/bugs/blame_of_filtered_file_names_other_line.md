# Blame of a file whose clean filter removes lines gives another line's prompt
- Status: open
- Scripts: `blame_of_filtered_file_names_other_line`
- Finder: a model that tested git and operating system settings
- Symptom: Blame of a file whose clean filter removes lines gives another line's prompt.
- Cause: The position on disk is probably applied to the stored form without a mapping.
- Fix: none yet.
- Test: `tests/scenarios/environment/blame_of_filtered_file_names_other_line.py`, an expected failure
