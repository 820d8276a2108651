# Some moves of a tracked file that a rule matches are recorded wrongly
- Status: fixed
- Scripts: `moved_ignored_file_variants`
- Finder: a model that checked fixes
- Symptom: After `mv examples/.env .env`, a clone without git uploaded a password that was written there. A second move of a directory, or one in such a clone, removed the file elsewhere.
- Cause: The fix for `directory_move_deletes_tracked_ignored_file` also followed single files, and needed an exemption that lasts for one scan.
- Fix: It follows only the files of a moved directory, whether or not they are still exempt.
- Test: the scenario `moved_ignored_file_variants`
