# A version's comments depended on another branch
- Status: fixed
- Scripts: `comments_of_version_depend_on_other_branch`, `comments_depend_on_arrival_order`
- Finder: a model that tested the engine
- Symptom: A comment on a removed copy was detached if the kept copy had a `~FILEID` path. After another branch removed that file, the same version listed it as attached. Replicas with equal deltas could also list a comment in different copies.
- Cause: The search for the kept copy read only the first file at a path, and the former paths of all versions in arrival order.
- Fix: It reads all files that claim the path, and only the paths of that version, in a fixed order.
- Test: the scenarios
- Scenario: keep
