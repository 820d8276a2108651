# `rm` directly after an export counted as `git clean`
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: A guest removed an uncommitted file within 1 s after `cdg export git`. It left its branch, and the owner kept the file.
- Cause: The export's `git check-ignore` set the access time of `info/exclude`, and its `git fast-import` counted as a command of the user.
- Fix: The export resets that access time if it was unset, and holds an `OwnCommandGuard` during the import. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_cleaned_file_is_held_like_its_removal`
