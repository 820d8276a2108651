# A renamed file with markers gets another file's lines
- Status: fixed
- Scripts: `renamed_marked_file_gets_other_text`
- Finder: a model that tested checkouts
- Symptom: Its block was recorded as the merged text of another file.
- Cause: Markers are equal in all files, and the first file that had them was taken for the source.
- Fix: The source is the marked file that shares most lines, and the new path gets an item of its own.
- Test: `markers::a_renamed_file_keeps_its_own_blocks`
