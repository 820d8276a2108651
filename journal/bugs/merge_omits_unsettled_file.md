# `cdg merge` omits a file that the fork has just saved
- Status: fixed
- Scripts: `merge_omits_unsettled_file`
- Finder: a model that tested clients
- Symptom: A file that was open, or resembled a temporary copy, was silently missing from the merge.
- Cause: The merge discarded the files that its scan of the fork had postponed.
- Fix: It waits up to 6 s for them, and then names the remaining ones together with the fork's warnings.
- Test: `crates/cdg/tests/worktree/git_merges.rs::a_merge_waits_for_a_file_that_is_open_in_the_fork`
