# A merge silently omits the edits of a moved fork
- Status: fixed
- Scripts: `merge_omits_edits_of_moved_fork`
- Finder: a model that tested the clients and checkouts
- Symptom: After `mv` of a fork with a pending edit, `cdg merge NAME` omitted that edit without the documented warning.
- Cause: A fork whose directory is absent was skipped silently.
- Fix: The merge names the missing directory. It cannot know the new one.
- Test: the scenario `merge_omits_edits_of_moved_fork`
- Scenario: keep
