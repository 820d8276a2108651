# A save after a git command that read files counts as git's change
- Status: fixed
- Scripts: `save_between_git_commands_detaches_guest`
- Finder: a model that fixed checkouts
- Symptom: A guest runs `git diff`, undoes an uncommitted edit with a save by a rename, and runs `git status`, with no scan between. It leaves its branch, and a merge omits the change. So it does if it replaces a file's only uncommitted line between `git add` and `git commit`, or deletes a teammate's line within 1 s after `git diff`.
- Cause: The access time of `info/attributes` shows only the first command that compared or wrote a file after a scan. `git status` is one if a file's times have changed, and so is `cdg export git`. A scan of another worktree resets that time, and a mount without `relatime` does not keep it.
- Fix: Both histories are twins of a git command, and [get its result](../git-labels.md). The replacement is held, and the guest stays. The return to the committed blob, which git's index confirms, is still labelled as git's: no disk changes, the guest is told, and it can repeat the edit after `cdg switch`.
- Test: the scenario of the same name, which runs both twins of each
- Review: by a model that did not write it: the scenario restarts only if git has not refreshed its index, which it reads from git and not from the result. Its assertions are unchanged.
