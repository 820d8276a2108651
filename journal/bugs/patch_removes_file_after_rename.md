# `cdg diff` removes a file after a rename to its path
- Status: fixed
- Scripts: `patch_removes_file_after_rename`
- Finder: a model that ran random workflows
- Symptom: `git apply` refused the patch after two files swapped their paths and one became a symbolic link.
- Cause: The link is written as a removal and a creation, and that removal could sort after the rename to its path.
- Fix: At one path, a removal sorts first.
- Test: the scenario `patch_removes_file_after_rename`
