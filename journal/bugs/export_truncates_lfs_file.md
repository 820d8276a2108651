# An export committed an LFS file cut to 1,024 bytes
- Status: fixed
- Scripts: `export_truncates_lfs_file`
- Finder: a model that tested checkouts
- Symptom: Exit status 0 and a valid pointer to the first 1,024 bytes, if the file at that path on disk was short.
- Cause: The export smudged and cleaned the stored pointer again with `git hash-object --path`, and git-lfs limits its read by the size of the file at that path.
- Fix: Content that the smudge filter changes is committed as it is stored. Other content that is not at its path, displaced files included, is cleaned in a temporary working tree that has it, and links to all other files. A filter that fails there is an error, also if it is not `required`, and a filter command that starts with `../` is not found there.
- Test: `crates/cdg/tests/worktree/filters.rs::an_exported_lfs_file_does_not_depend_on_the_file_on_disk`, `crates/cdg/tests/worktree/filters.rs::an_export_runs_a_filter_from_the_working_tree_and_fails_with_it`
