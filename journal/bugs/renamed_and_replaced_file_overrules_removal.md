# A file that one side removed returns without a conflict if the other renamed and then replaced it
- Status: fixed
- Kind: wrong answers
- Scripts: `renamed_and_replaced_file_overrules_removal`
- Finder: a model that tested merges
- Trigger: `main` removes `a.py`. A fork renames it to `b.py`, and adds a line by `remove_file` and `create_file`. `main` merges the fork.
- Symptom: No conflict, and `b.py` has all the text that `main` removed.
- Expected: `edit_remove`, as after the rename alone or the replacement alone.
- Cause: The original was grouped at its path in the base, and the replacement at its own last path. Only files that git had created were linked to a renamed original.
- Fix: If both sides have changed a file, the files that a user has created at its path after its removal join its group, over any number of renames and replacements.
- Test: the scenario
