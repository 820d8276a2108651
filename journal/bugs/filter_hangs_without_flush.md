# In a git-annex repository, cdg hung after an edit
- Status: fixed
- Scripts: `filter_hangs_without_flush`
- Finder: a model that tested git and operating system settings
- Symptom: No answer from any command.
- Cause: A filter's own git commands inherited `GIT_FLUSH=0`. They also inherited the temporary index and object directory, so the objects that they wrote were deleted.
- Fix: Conversions do not set `GIT_FLUSH`, and each filter's command first unsets the other variables. That costs one more git process for each batch with a filter.
- Test: `crates/cdg/tests/worktree/filters.rs::a_filter_has_the_environment_of_a_git_command`
