# A guest's restore of a symlink reached the owner
- Status: fixed
- Scripts: `restored_symlink_reaches_owner`
- Finder: a model that checked fixes
- Symptom: A guest's `git restore --source HEAD LINK` undid the owner's change of that symlink. No release has this bug.
- Cause: [A fix](sed_edit_before_tests_detaches_guest.md) assumed that git reads its attributes before every write. It does not for a symlink.
- Fix: `select_paths_before_git` selects only regular files.
- Test: the scenario of the same name
