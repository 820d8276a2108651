# Safeguards leave deliberate changes unrecorded
- Status: open
- Kind: data loss
- Known issue: A new file is not recorded if a private file of its name was removed since the last scan, or if its directory was once ignored
- Advice: Run `git add` or `cdg add`
- Scripts: `safeguard_rejects_deliberate_change`
- Finder: a model that checked the fixes of checkouts
- Symptom: A new file is skipped if a private file of its name was removed in the same scan, or if its directory was once ignored. These are regressions from 0.3. Two others are fixed: a new file that starts like an ignored sibling whose name it extends, and a removal in a copy before its first command.
- Cause: The rules against leaks and torn copies consulted neither git's index nor the running call.
- Fix: A file that git tracks is no temporary copy. In a copy, `git rm` and a call's `rm` are recorded. Admitting a directory once git had added all its older files was undone: a private file that was saved by a rename, or stashed, counted as new and was uploaded. The case of the name leaves the same names and a new inode as a private file that is rewritten and then moved. Only the order of two timestamps differs, and they can be equal in both, so the file stays private until `git add` or `cdg add`.
- Test: `private_files::git_admits_a_file_that_a_safeguard_has_excluded` and `guessed_bases::a_copy_records_only_the_removals_of_git_rm_and_of_calls`; the scenario of the same name is an expected failure
