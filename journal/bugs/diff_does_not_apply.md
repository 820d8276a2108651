# `git apply` omits or rejects binary and symlink changes of `cdg diff`
- Status: fixed
- Scripts: `diff_does_not_apply`
- Finder: a model that tested checkouts
- Symptom: A changed binary or Latin-1 file was skipped silently. An added one, or a file that became a symlink, failed the whole patch.
- Cause: The patch only said that binary files differ, without an `index` line, and gave a change of type as a change of mode.
- Fix: Unless it prints to a terminal, `cdg diff` writes binary patches. Elsewhere an `index` line makes git refuse the file. A change of type is a removal and a creation.
- Test: `crates/cdg/tests/worktree/commands.rs::git_applies_a_diff_of_binary_files_and_symlinks`
