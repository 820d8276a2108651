# A save after a git command that read files counts as git's change
- Status: open
- Kind: wrong answers
- Known issue: If a git command compares files, as `git diff` does, and a save by a rename then undoes or replaces uncommitted lines with no scan between, that can count as git's change: a guest leaves its branch, and a merge omits it
- Advice: Run `cdg status` directly before the save, or use an edit call
- Scripts: `save_between_git_commands_detaches_guest`
- Finder: a model that fixed checkouts
- Symptom: A guest runs `git diff`, undoes an uncommitted edit with a save by a rename, and runs `git status`, with no scan between. It leaves its branch, and a merge omits the change. So it does if it replaces a file's only uncommitted line between `git add` and `git commit`, or deletes a teammate's line within 1 s after `git diff`.
- Cause: The access time of `info/attributes` shows only the first command that compared or wrote a file after a scan. `git status` is one if a file's times have changed, and so is `cdg export git`. A scan of another worktree resets that time, and a mount without `relatime` does not keep it.
- Fix: None. With `git restore --source HEAD` in place of the `sed -i` of `undo`, or before an appending one in `replace`, the files, the objects, the reflog and the first and last access times are the same. Sharing that would delete a teammate's work.
- Test: the scenario of the same name, an expected failure
