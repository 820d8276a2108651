# A merge did not report the path collision that it created
- Status: fixed
- Scripts: `merge_hides_path_collision`
- Finder: a model that tested the engine
- Symptom: A fork kept a file that `main` had removed, and `main` created another at its path. The merge left `a.py~ID` and reported no conflict.
- Cause: A collision counted as old if one side contained all its path writes, although that side had removed one of the files.
- Fix: A collision is also new, and its equal files are deduplicated, if the path is contested in neither side. Cost: a merge with a contested path visits the trees of both sides.
- Test: the scenario
- Scenario: keep
