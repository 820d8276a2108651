# Files that git ignores are uploaded
- Status: fixed
- Scripts: `ignored_file_uploaded`
- Finder: a model that tested secrets
- Symptom: A secret was uploaded after `git rm --cached` and a new rule, in a sparse checkout without its `.gitignore`, and after a rule was appended to an empty `.gitignore`.
- Cause: Nothing cleared `is_forced`, rules were read only from the disk, and an empty rule file was not read again.
- Fix: Each refresh of the rules recomputes the flag from git's index and the list of `cdg add` paths, and reads absent rule files from `HEAD`. Cost: that refresh visits the whole file index, and a file that `cdg add` named in 0.3 must be added again.
- Test: `private_files::an_ignored_file_that_git_no_longer_tracks_is_private`, `private_files::rules_outside_a_sparse_checkout_and_in_included_configuration_apply`
