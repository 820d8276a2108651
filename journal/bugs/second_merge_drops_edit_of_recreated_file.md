# A second merge deleted a line that both sides had
- Status: fixed
- Scripts: `second_merge_drops_edit_of_recreated_file`
- Finder: a model that tested the engine
- Symptom: One side saved a file through a backup, in which a merge kept the other side's edit. That side then removed and recreated its file. The next merge removed the backup without a conflict, and the edit with it.
- Cause: The backup got a group of its own, but groups without a write by git were left to the union, where the removal applied to it.
- Fix: Such a group is merged by path too, so the backup stays.
- Test: the scenario
- Scenario: keep
