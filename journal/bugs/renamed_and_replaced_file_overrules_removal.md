# A file that one side removed returns without a conflict if the other renamed and then replaced it
- Status: open
- Kind: wrong answers
- Known issue: A file that one side removed returns without a conflict if the other renamed and then replaced it
- Advice: Edit a file instead of removing and creating it
- Scripts: `renamed_and_replaced_file_overrules_removal`
- Finder: a model that tested merges
- Trigger: `main` removes `a.py`. A fork renames it to `b.py`, and adds a line by `remove_file` and `create_file`. `main` merges the fork.
- Symptom: No conflict, and `b.py` has all the text that `main` removed.
- Expected: `edit_remove`, as after the rename alone or the replacement alone.
- Cause: read only. `cdg-core/src/query/path_merge/groups.rs:364` groups the original at its base path, and the replacement at `b.py`. So `is_recreated` (`writes.rs:469`) finds no base for the replacement.
- Elsewhere: `follow_removed_renames` makes that link only for files that git created. A replacement followed by a rename was also clean in one random history.
- Fix: None yet.
- Test: the scenario, an expected failure
