# A merge loses a file that git restored after a rename
- Status: fixed
- Scripts: `merge_after_second_rename_and_restore`
- Finder: a model that checked fixes
- Symptom: After `mv FILE COPY` and `git restore .`, a merge can omit `FILE` or its edits, if it is also renamed before or after, or was merged and stashed; `COPY` has the text.
- Cause: The fix for `merge_after_rename_and_restore` left these triggers. By reading, `mark_restored_files` in `path_merge/mod.rs` knows only a file's path at the base.
- Fix: `mark_restored_files` now also knows the paths that a file had between the source's renames, which fixes `renamed_before`. `list_restorations` also finds a restored file by the path at which git created it, which fixes `renamed_after`; by reading, a comment on a moved edit does not follow it there. `follow_removed_renames` also pairs a removed file with one that git created at an earlier path, which fixes `removed_copy` and `merged_by_git`, where the merge had neither file, or a false conflict after an edit. `merged_file` was masked while the stash of a merged file was held. The file that `git stash pop` created and the user renamed took git's write to its own group, so the group at the old path now counts as a copy too.
- Test: `tests/scenarios/worktree/merge_after_second_rename_and_restore.py`
