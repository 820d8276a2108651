# A merge dropped a rename after `git stash -u`
- Status: fixed
- Scripts: `merge_drops_rename_after_stash`
- Finder: a model that tested the clients
- Symptom: A merged file was renamed, stashed and popped. The next merge left it under both names.
- Cause: The popped file has a new ID, and its path was not the base's. The original counted as discarded by git, and the popped one as new.
- Fix: A file that git creates joins the group of a file that its side had renamed to that path and removed.
- Test: the scenario
- Scenario: keep
