# The name of a git branch counted as a pathspec
- Status: fixed
- Scripts: `branch_name_taken_for_pathspec`
- Finder: a model that checked the fixes of checkouts
- Symptom: After `git checkout main` and an edit of `src/main/App.java` in one call, a guest left its branch. No release has this bug.
- Cause: A command that only might restore the path outweighed the call's edit of that file.
- Fix: Only a command whose operands are known to select the path does.
- Test: the scenario of the same name
- Scenario: keep
