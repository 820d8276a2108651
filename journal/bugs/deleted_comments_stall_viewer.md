# Comments on deleted text stall the viewer in a thread that has changed many files
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that tested the fixes of the viewer
- Symptom: With 100 such comments and 10,000 later files, each `list_annotated_ranges` takes 3.7 s of CPU time, and with 200 comments 7 s. Release 0.4.0 takes at most 0.03 s. The page sends one query of a thread at a time.
- Cause: `follow_pasted_comments` (6d72bd3c) calls `list_changed_files` for each comment, also without `has_other_files`, and before it tests `MAX_SEARCHED_FILE_COUNT`.
- Fix: The comment's own file is read directly. The other files come from the index of runs, without a comparison of trees, and that listing stops at the limit of 100.
- Test: None, because only a timing shows the bug. With 100 deleted comments of two lines and 10,000 later files, the second `list_annotated_ranges` took 3.7 s of CPU time before the fix and less than 0.01 s after it; `list_comments` took 3.3 s and less than 0.01 s. Each is one run.
