# A version's comments depended on another branch
- Status: fixed
- Scripts: `comments_of_version_depend_on_other_branch`
- Finder: a model that tested the engine
- Symptom: A comment on a removed copy was detached if the kept copy had a `~FILEID` path. After another branch removed that file, the same version listed it as attached.
- Cause: The search for the kept copy read only the first file at a path, and the former paths of all versions.
- Fix: It reads all files that claim the path, and only the paths of that version, in a fixed order.
- Test: the scenario
- Scenario: keep
